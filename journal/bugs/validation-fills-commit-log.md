# A custom job's validation fills the commit log, and the trained job pauses for good

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/simulation/log_size_test.cc` (`LogLimitTest`, `LongLogTest`), `tests/unit/server/server_node_test.cc` (`SizeOfTheLogCausesACheckpointOfARunningOrPausedJob`)

With 16 labels and slices, the job paused after 4.4 million validation rows, with 1.5 GiB of log. Every resume paused it again.

**Cause:** each validation commit has all its histograms, up to 145 kB. The log is truncated only at the oldest checkpoint, and no checkpoint depended on the log's
size in bytes. Validation writes no WAL, and a paused job wrote no checkpoint.

**Fix:** servers checkpoint after every 64 MiB of log, also while the job is paused. While the log exceeds 256 MiB, the coordinator grants no units instead of pausing the job.
etcd is compacted after every 256 MiB that is truncated. See [the bounds of the log](../bounded-commit-log.md).

**Cost:** a validation of this size causes a checkpoint about every 180,000 rows. Its rows are unchanged, so a table that has deltas is mostly only scanned.
