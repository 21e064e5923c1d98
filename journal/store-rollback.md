# A restored etcd backup gave a wrong model

## Problem

etcd's directories were copied in term 1, the job ran on through term 2, and the copies were
restored. No server had a newer checkpoint, so nothing noticed. The job started term 2 again and
granted the same attempt IDs for other units. Each server still had the first term 2's slices in
its write-ahead log (WAL), kept the first slice that it had for an ID, and applied it. In 3 of 3
runs the job exported with exit status 0, with about 69 of 1,200 units applied twice and 69 never.

The design had assumed that the log hash exposes every rollback. It covered checkpoints and running
servers; a WAL entry carried only an attempt ID.

## Options

| Option | Verdict |
|---|---|
| A random first sequence for each term, and no detection | The job finishes with exact sums, but acknowledged commits vanish without a word. Slices under IDs that the new log never reaches stay undecided, and stalled a simulated job on its staged-bytes budget. IDs still repeat with a probability of (attempts of the two terms) / 2^39. |
| Each WAL entry names the server's log position, and a conflict fails the job | Exact, but blind to an entry that a server staged before it received the lost batches, and to positions below the truncation point. |
| Both | Chosen: the random sequence covers the entries that cannot be checked. |

## The same kind of hole elsewhere

| State from the lost log | Without the fix | Fix |
|---|---|---|
| Rows of a running server that reaches only its peers | A peer installed them, because only the index was compared: wrong rows in 3 of 3 simulated runs. | A snapshot carries its log hash, and the hash of the seal for the export. |
| A checkpoint below the new log's truncation point (found by reading) | Its hash cannot be checked, yet it could be served. | No snapshot is served from below the retained log. |
| A running worker (found by reading) | It releases every grant below its highest ID, and its pulls wait for a log index that does not exist. | Its hello names its term and log index, and the coordinator refuses it. |

A running server of the lost log that workers reach and coordinators do not answered pulls until it
was replaced. Each pull [now names its term](bugs/restored-log-running-server-answers-pulls.md).

## The failure raced with the resumed submitter

A resumed submitter sends a new job ID, and attaches to the unfinished job if there is one. In one of
about 20 runs of the restore test, a server failed the job 6 ms before that request arrived. The request
started a new job, which trained from the start and exited 0. The model was right, but the restore went
unreported. Reusing the stored ID would cover only `train`. The coordinator instead answers a request
with the same settings with the failure, once, if no submitter has heard of it.
