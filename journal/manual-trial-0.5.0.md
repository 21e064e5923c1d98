# A trial of the manual of 0.5.0

A model that had not seen the project read only `README.md` and `docs/`, and then operated commit a9111c55. It read the source afterwards.
Every result is from one run on two cores of an overloaded machine, so the trial has no timings.

## The commit protocol, from the documents alone

1. A job is a grid of units, each a function of the job's specification, so any worker can run any unit.
2. The coordinator grants a run of units to one worker under a new attempt ID, with a lease that it can revoke.
3. The worker pulls from one replica of each shard, once that has every clock that the staleness bound requires.
4. It stages the update: every replica writes its slice to its write-ahead log and calls fdatasync, and no pull sees it.
5. It asks the coordinator to commit, which checks the lease and that the shard map is still that of the stage.
6. The coordinator appends a record in an etcd transaction that is conditional on the log's tail; that is the only commit point.
7. The worker is acknowledged once two of three etcd members have the record on disk.
8. Replicas apply committed slices in log order and drop the others, so a worker that dies before the commit leaves nothing, and one that dies after it is not needed.
9. The log accepts one attempt of each unit, and a new term aborts the open attempts, so neither a slow worker nor a deposed coordinator commits a unit again.
10. A restarted replica replays the log from its checkpoint's index, and fetches missing slices or a copy, so it applies each record once.

The coordinator's `CommitService` and `LogWriter` and the client's `PushTracker` contradict none of these; the servers' side was not compared. The documents lacked two cases, and now have them:

- A commit under an outdated shard map is not rejected. The worker stages the same attempt again.
- A worker that gets no answer repeats its request, and the coordinator answers from the log.

## The runbooks

Three coordinators, three servers and two workers ran as separate commands on loopback. Each fault began after at least 120 of an integer job's 600 units.
`tools/check_integer_sums.py` found every model exact, and no command hung. "Every commit" means that the same job continued with no fewer committed units than `status` had shown; the attempts were not compared.

| Fault | Action | The job |
|---|---|---|
| Two empty coordinator directories | `recover`; then one disk returns | Continues; the returned log is retained |
| | The disks return one at a time | Continues after the first |
| The same, and the third log is behind | `recover`, empty servers, `--restore` | Pauses, and continues from a snapshot |
| | `recover`, `cancel`, the same command | Pauses, and **starts from the beginning** |
| | `recover`; then the steps for a disk that is found | Pauses, and continues with every commit |
| Three empty directories | The same command | Continues from a snapshot |
| | The disks return one at a time | Continues with every commit after the second |
| | The same, after a job has run on the new cluster | The same |
| | Two disks return, and the third directory is emptied | The same |
| | One disk returns, the other two coordinators restart, and then are emptied; `recover` | Continues. While it waited, that disk gained only `etcd/seed-term-v1` and a text log. |
| One coordinator restarts on its own, an empty and an old disk | None | Continues |
| SIGKILL of every process, twice | Start all | Continues |
| The same for the coordinators, and one stays down | `recover` | Continues |
| A server's disk is lost, a second server is drained, and then all disks are lost | `--restore` | Continues from a snapshot |
| No workers, a second job, no submitter | As in the runbook | Waits, refuses the second job with 6, and is exported |

Zones, TLS, S3, `--queue` and the runbook's rows for malformed input, a rejected model and scoring were not tried.

## The tutorials

[Getting started](../docs/getting-started.md), with its three faults, and [the ranking tutorial](../docs/ranking.md) gave the documented losses within 0.4%. The ranking commands also worked at the first attempt on
a generated log of songs, with boolean labels, a sequence and a real column: the log-loss was 0.520 against a constant's 0.636.
The only workaround was a second interpreter for `write_log.py`, because Debian's Python had PyTorch but no pyarrow.

## Errors of the documents

| Page | Error |
|---|---|
| `models.md`, `storage-formats.md` | A stored row of `dcn` had 68 bytes instead of 36, so the sizing example overstated memory and disk by about half. Its CPU times and traffic were superseded too. |
| `custom-jobs.md` | Exported models of 16-bit tables were said to be float32. |
| `operations.md` | After a rollback it advised a cancellation, which discards the snapshots' work. |
| `runbooks.md` | It lacked a disk of another cluster, and disks that return after all three directories were empty. |
| `deployment.md` | It had no commands for a fleet on one host. |
| `ranking.md` | It did not say that it needs the Python package. |

A script compared the options in the documents with `--help`, and checked their links, anchors and paths. It found no error.
