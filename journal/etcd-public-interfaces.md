# Recovering etcd through its public interfaces

The trial elections described here were later deleted; see [etcd-flushed-writes.md](etcd-flushed-writes.md).

## Problem

The recovery of [etcd-membership.md](etcd-membership.md) parsed etcd's write-ahead log (WAL) and appended
a record to it, and the first election was started by a forged Raft message. That tied spotps to etcd 3.4,
whose support has ended. Three facts make the public way hard:

- A member serves no call until it has a quorum, and no call gives a stopped member's last entry.
- `--force-new-cluster` gives it a quorum, but drops the entries above the stored commit index. That
  index is synced only together with the next entry, so the last acknowledged write is nearly always lost.
- A member with an old disk votes like any other.

## Options

Only the last was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| Follow every write with a second one before acknowledging it, which syncs the commit index (a flush) | The simplest argument, but it doubles the etcd latency of every commit, and does nothing for existing directories. Kept for the periods without three voters. |
| Replicate each transaction to a journal of our own | Two more fdatasync calls per commit, and a second replication protocol. |
| Restart in place the two members with the highest stored commit index | Unsafe: an old disk and a lagging member that lack only the last write can tie with its holder. |
| Commit each log with the vote of a local empty member | A leader sends its snapshot to the member's stored peer URL, which is another machine's. |
| Commit each log and compare revisions | A deposed leader's unacknowledged entries can outnumber acknowledged ones. |
| Trial elections between copies (chosen) | Raft compares the logs. A normal commit only reads three more keys. |

## Protocol

1. A promoted member **registers** its ID in a key. Its successor deregisters it before the removal.
   Both writes are flushed.
2. Each request of the store also reads those keys. It flushes before it returns, unless all three voters
   are registered and it has already flushed that state.
3. Once all members are stopped, each coordinator runs a copy of its directory with `--force-new-cluster`
   on a private port, and reports (seed term, revision) and the registered voters. The highest report
   is the seed's. It proposes a seed term, which its peers store, as before.
4. The peers that are registered in the seed's state run unmodified copies with each other. The winner
   then does so with the seed.
5. The seed reads all keys from its copy, writes them into a new cluster, and registers. Stores and
   joining members ignore a cluster until its first registration. Old directories are deleted only then.

Step 5 does not continue from a forced directory. Its database can be ahead of its truncated WAL, so a
member that replays the WAL could differ from it.

## Why it is as safe

Let one disk be old, empty, corrupt or declared lost, and let B be the seed's reported state.

1. Within a seed term, every report is a prefix of one committed history, so the revision orders them. A
   later seed term starts with all earlier acknowledged writes. Points 3, 4, 6 and 7 of the earlier argument
   still hold; the seed term is now a key, not a Raft term.
2. A flushed write is below the stored commit index on two disks. One is intact, so the write is in B.
3. Any other acknowledged write saw three registered voters, whose registration was flushed. If B has a
   later deregistration, it has the write. Otherwise B lists these three, none has been removed, and the
   write is in the logs of two of them, of which one is intact.
4. So that log takes part in the trials, and any two participants are a quorum. Raft elects the higher
   (term, index) of two logs, so the last winner has the highest of all. By leader completeness it has the
   write, and it commits its whole log. In this case the seed never gives up on the trials.
5. A trial is discarded unless exactly two fresh copies took part, which stop nonces and trial counters
   show. The first is also discarded unless it was decided in its first term, because a second leader may
   have received its entries from the first. The original directories never change.
6. A directory of an interrupted join is inspected too, because its member may have voted.

Three cases lie outside that argument. The seed holds the trials all the same, but they can fail:

| Case | Trial | It fails if |
|---|---|---|
| Two disks lost | With an empty member under a lost identity | No second coordinator runs |
| Changed addresses | On the old addresses | They cannot be bound |
| Directories of 0.1.0, which have no registrations | With every log of the seed term | A replacement was in progress and a disk is lost |

Parsing the WAL kept the last write in these failing cases too. The first version dropped a partner after
two failures, and finally used B, which can lack the last write. The independent check reached that with
documented use: `train --tls`, killed and resumed without `--tls`, has https peer URLs and no certificate.
Such a trial now uses the stored certificates. In every other failing case the seed repeats the trials, and
omits one only after `spotps recover --accept-data-loss`, or `--lost` with two machines. So the price of
this change is availability: coordinators that move to new addresses need that command. Closing that case
would take a transfer of the directories to the seed, and trials in a network namespace. Servers
that have seen a lost write pause the job; see [store-rollback.md](store-rollback.md).

## Evidence

| Planted fault | Result |
|---|---|
| No trials | 8 of the 10 `last_write` tests lose an acknowledged write |
| No trial between the peers, only one with the peer of the higher report | 1 of the 4 cases of `test_last_write_survives_two_logs_that_lack_only_that_write` loses it |
| No flush | `WriteIsBelowTheStoredCommitIndexWhileAVoterIsUnregistered` fails in 5 of 5 runs |

The stress test of the earlier entry passed 30 rounds, and 8 rounds of 5,000 units, on each of 3.4.23 and
3.5.16. No test builds a deposed leader's longer log.

From the start of three killed coordinators to an active one takes 1.9 to 2.3 s, against 1.0 to 1.4 s
before (six runs each, on a loaded machine). After SIGSTOP of a standby coordinator and its member, which
led etcd, commits resumed in 0.5 to 1.0 s (six runs).

## The first election

A single member waits 50 to 500 ms for its first election, and a shorter timeout would stay in force. So
the cluster now starts with a second, temporary member on the same machine, whose timeout is 10 ms. It
wins, calls `MoveLeader` and is removed. A slow disk makes that fail, so it is repeated with 50 ms, and
then left out. I expected it to cost 25 ms more than the forged message, and it costs 70: the temporary
member waits for the other's peer port, and the next member then misses a heartbeat tick.

`spotps train` on a tiny input, on an idle 32-core machine; medians of three series:

| Version | Before, ms | After, ms |
|---|---|---|
| First version (16 integer units) | 407, 415, 419 | 516, 501, 520 |
| Commits start with two voters, a flush is one write instead of two, the temporary member does not sync (1,000 rows) | 460, 511, 475 | 536, 522, 534 |
| A linearizable read while a learner waits, which sends it a heartbeat; no such read before the first registration | 460, 459, 460 | 495, 481, 526 |
| The same with heartbeats of 20 ms | | 484, 499, 493 |
| That, and commits wait for three voters again | | 508, 521, 532 |
| The third version without deleting the temporary directory | | 487, 507, 517 |
| The third version with `GOGC=400`; rejected, as it lets etcd's heap grow fivefold | | 484, 495, 484 |

Starting with two voters saved 30 ms but was reverted: a failover test killed the active coordinator before
the third member had joined, which left no quorum. The final version, the third with three voters, was not
timed itself; by the nearest row the tiny job is about 60 ms slower than before.

With the second version `benchmarks/main_job` took 3.70 s
(3.51-4.13) against 3.69 s (3.44-3.86), in nine runs each. The next 22 ms could come from running
`etcd --version` beside the start. Starting all members at once was rejected from etcd's source: each
queries the others' peer ports before it serves its own, so they wait for each other's 1 s timeout.

A linearizable read that is in flight while the temporary member leaves can be lost, and etcd repeats it
only after 500 ms. One of three traced starts stalled for that long, so probes now read locally first.

## New addresses with TLS

Once the fallback needed the operator's consent, the test of a fleet with new addresses hung. Its trials had
always failed: each copy listened on its old address with a certificate for the new one. The silent fallback
had hidden that, and the only sign was that the test took 90 s. A copy now gets a certificate for its old host.
