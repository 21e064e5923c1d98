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
