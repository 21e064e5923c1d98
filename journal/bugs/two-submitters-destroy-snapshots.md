# Two submitters of one job can leave no usable snapshot

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the [review of restores](../review-of-restores-0.6.0.md)
- **Test:** `tests/cluster/snapshots/test_shared_files.py::test_second_submitter_leaves_a_snapshot_in_progress`

With two submitters, an interval of 0.2 s and a store that took 2 s for each `model.json`, 12 snapshots were logged. After the cluster's loss both
remaining ones were corrupt, and the job started from the beginning, also in 0.5.0. With one submitter it was restored.

The lead was one of four runs of simultaneous `--restore` commands, which published attempt 0 for its restored units. Its logs fit this cause; it did not recur.

**Cause:** Each submitter removed every incomplete snapshot, including the one that the other was writing. If that one's `model.json` then arrived,
it counted as complete, and displaced a usable one.

**Fix:** In a bucket, another submitter's incomplete snapshot stays until a later one is complete. So the newest complete snapshot has all its files.

**Cost:** A killed submitter's partial snapshot stays in the bucket until the next complete one.
