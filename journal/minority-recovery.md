# One coordinator log never recovers by itself

## Problem

A commit is acknowledged once two of three etcd members have it. Release 0.4.0 restarted from one log beside two empty directories, as a
"provisional branch" that a returning disk could withdraw. Twelve bug files concern that mode, and
[one loss remained](bugs/two-absent-disks-servers-accept-stale-log.md): after the branch's first commit, the commits on the absent disks were gone.
The branch also reached into the job state, the drains, and the servers' checkpoints and WAL retention.

## Options

| Option | Result |
|---|---|
| Keep the branch, and store the log position on a server before each acknowledgement | Not built. It adds a sync to every commit, and fails if the servers' disks are absent too. |
| Wait, and have the operator empty or mark a directory | Not built. An unmounted disk is an empty directory, so emptying one cannot be consent. That was 0.4.0's rule for corrupt logs. |
| Wait for `spotps recover` (chosen) | No state beside the logs, and one rule for empty, corrupt and absent disks. |

## The rule

`check_log_majority` allows a bootstrap if two coordinators report an intact log, or if `recover` has named both others. `--lost` therefore
accepts a coordinator that runs without a log. Naming one absent machine beside an empty disk no longer suffices, because two logs are then missing.

The reason travels in the membership report and in `NotLeader`, so every command that waits for a coordinator prints it without code of its own.
`train` keeps its nodes running while it waits, so the same command serves a local cluster.

**An interrupted first start needs no operator.** Without an exception, a crash during the first start would leave one log beside two empty directories, and ask an
operator to accept the loss of nothing. A marker file on the
peers was considered: it needs a durable write and a removal at the right step of each join. The log itself already has the evidence. If its
member is the only registered voter, at most one other is joining, and no later bootstrap was accepted, no quorum can have existed without it. The member ID is
compared, so a learner's partial copy of an old log does not qualify.

The exception first covered every sole voter, and so a restart between `recover` and the first join. The [independent check](coordinator-disk-check.md) broke that: the evidence is on the one disk,
and a copy of it keeps the evidence for ever. The log must now also have no keys, so the exception can lose no more than three empty directories do.

## Logs of 0.4.0

`TermStarted.branch_origin` is now an unknown field. The servers' files of an open branch name its origin, which the log still has.
`tests/cluster/fixtures/upgrade/0.4.0-provisional-branch.tar.zst` is such a cluster, with the two absent disks. Its job finishes with exact sums.
No operator has accepted the loss in such a branch. So if a disk with more writes than the origin is present at a bootstrap, the coordinators name both logs and wait.
A disk that returns to a running cluster joins it, and its log is retained.

## What remains

An old copy of a disk looks like a member that lagged. Beside a second lost disk it counts as a log, and the last commits can be lost without a wait, unless a server's
disk contradicts the log. That is two lost disks, as in every release. Three empty directories are a first start.
