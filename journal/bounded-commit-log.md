# The bounds of the commit log

A custom job's validation commits have up to 145 kB each, where a training commit has under 100 bytes. Limits that counted batches or units
let them [fill the log](bugs/validation-fills-commit-log.md) and [block the event loop](bugs/log-truncation-deposes-coordinators.md).

| Bound | Value | Option |
|---|---|---|
| Log between two checkpoints of a replica | 64 MiB | `ServerOptions::checkpoint_log_bytes` |
| Log above which no unit is granted | 256 MiB | `LogOptions::max_retained_bytes` |
| Batches that one turn of the event loop replays or parses | 4 MiB | `LogOptions::max_replay_bytes` |
| Log and history above which the job pauses | 1.5 GiB | `LogOptions::max_stored_bytes` |

Grants wait, and the job does not pause, because a slow checkpoint or shard copy ends without an operator. The wait ends after 10 minutes without a truncation:
a base state may be too large for etcd, and such a job must still be able to finish.

Considered and not built:

- **Sampling the validation units.** The gate needs every row.
- **Copies of the state at intervals,** so that a truncation needs no replay. A state has up to 1.4 MB, and a long log would need hundreds.
- **A time limit for each replay.** It would not be tested in virtual time. Instead a merge of histograms takes time only for the labels and slices of its record.

## Measurements

A custom job with 16 labels and 6 slices, in units of 400 rows. Three coordinators, two servers and four workers shared three cores of a busy machine, with their files in memory.

| | Result |
|---|---|
| 5 million validation rows | 231 s, with no failover apart from one restart |
| All coordinators killed and restarted after 4.3 million rows | Commits resumed after 7.3 s. |
| A coordinator's memory, sampled every 10 s | At most 157 MiB |
| Its etcd member's memory and disk space | At most 2.6 GiB and 1.1 GiB |
| 7.5 million rows, with one coordinator | 173 s, with no pause |

Not measured: 50 million rows, and a restart with a log of 256 MiB.

etcd bounds its Raft log by a number of entries, not by their size, and a validation's entries are large. The memory above fell after each of its snapshots,
but the run was too short to show that the peaks stop growing.
