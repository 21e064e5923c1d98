# The cluster outlives its jobs, and a job that cannot go on pauses

## Problem

In 0.1.0 every process exited at the end of a job. A restart of all coordinators needs all three
machines, so one machine down meant no next job. Any error ended a job for good, nothing could cancel
one, and a resume planned the job again, so one late file made a sealed job impossible to export.

## Decisions

The alternatives below were rejected by reasoning, not built.

**A pause starts a new term.** Open attempts must be decided, and the scheduler after a resume must
not reuse their IDs. Logging each abort and passing the next ID on would add two mechanisms; a term
does both, and servers already drop losers at one. The cost: `term` no longer counts only failovers.

**Workers exit at a pause.** A job may stay paused all night, and spot machines cost money. Workers
that start during a pause wait, so a supervisor's restart does not loop.

**Servers register anew for each job,** on their open session. A shard map that outlived jobs would
need a way to remove dead servers. The cluster keeps only names and ended job IDs.

A wrong guess: the first version kept no names. But a coordinator's machine also runs a server, so
with it down `--servers 3` would wait forever for the third. A job now starts with a majority when
the cluster has known enough servers and none has connected recently.

**The server ends a job in the same process.** Each job has its own task context, and its files are
deleted once its background work has finished. Replacing the process with `exec` would free memory
more surely, but the simulation could not run it.

`malloc_trim` alone did not return the memory: it skips the top of other threads' arenas, where the
64 MiB trim threshold kept it. Lowering the threshold before the job's objects are freed does. An idle
server's anonymous memory, 1.6 MiB at its start:

| After | `malloc_trim` | With the lower threshold |
|---|---|---|
| 4 tiny jobs | 26 MiB | 2.3 MiB |
| Then one job of 8M key updates | 128 MiB | 23 MiB |
| Then two more of those, and 5 tiny jobs | 218 MiB | 20 MiB |

**The same command is recognized by a fingerprint** of its paths and input options, not of their
files. It includes `--output`: otherwise tonight's `--data 'clicks/*'` would resume last night's
paused job and report its model as tonight's. Any other command is planned, and must give the same
settings. A changed file refuses the resume even if all of its units are committed, because the
submitter does not work out which files the remaining units read.

At first nothing was listed again. With a fixed `--output` and dated file names, the next night's
command then looked like deleted input plus late files, and exported last night's model. It is now
refused if files are both missing and new. A first version refused only if no stored file was listed,
which let a sliding window of days through. The price: a job whose oldest file expired while a late one
arrived is refused too, until the late file is moved away. No work is lost by that.

**A revised spec reconnects the workers.** Swapping a manifest under running readers needs locks on
the hot path, for an event that happens once in many nights.

**A new worker waits for one conditional write.** A coordinator that wakes from a long pause still
believes in the old job. The write costs one etcd transaction, shared by all workers that join together.

**The protocol version is a message field,** not the frame's magic number. A 0.1.0 peer drops a
connection with another magic number, but prints a refusal that it can parse.
