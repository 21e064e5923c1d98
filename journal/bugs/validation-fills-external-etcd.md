# A custom job's validation exhausts the quota of an existing etcd

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** the [review of the commit log](../review-of-the-log-0.6.0.md)
- **Test:** `tests/unit/etcd/etcd_store_test.cc` (`HistoryIsCompactedBeforeItsRetentionEndsOnlyIfItIsTooLarge`)

With `--etcd-endpoints`, a job with 16 labels and slices filled etcd's default quota of 2 GiB after about 5.4 million validation rows, in 150 s. etcd then refused the writes of all its clients.

**Cause:** the [bounds of the log](../bounded-commit-log.md) truncate it, so the job no longer paused at 1.5 GiB. But the deleted batches stay in etcd's history, which was kept for five minutes whatever its size.
Before those bounds, the same job paused, and etcd kept working.

**Fix:** once a store has written 512 MiB since the last compacted revision, its next compaction ignores the five minutes. The same job then validated all 6.5 million rows, with a database of at most 632 MiB.

Not built: stopping the grants until the history is five minutes old. It would limit a validation to about 5 MB/s of log, and a failover would forget the wait.

**Cost:** during such a validation, other clients of that etcd can lose revisions that are younger than five minutes, and their watches must then start again. The count starts at 0 in each coordinator,
so several failovers in quick succession, each before a compaction, could still reach the quota.
