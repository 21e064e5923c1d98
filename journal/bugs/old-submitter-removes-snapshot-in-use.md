# An old cluster's submitter removes the snapshot that a restored job is loading

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the independent check of 0.5.0
- **Test:** `tests/cluster/snapshots/test_snapshot_faults.py::test_old_cluster_returns_during_the_load_of_its_snapshot`

The old submitter keeps its last two snapshots, and its publication removes all. Nothing in the output tells it that another cluster reads one.
The restored job pauses with `cannot read .../all-rows.json`, and names `--restore`. No commit is lost, because it has trained nothing yet,
and the old job's model is right.

With the default interval, the load would have to outlast two further snapshots, which is over 10 minutes, or the old job would have to end during it.

**Fix:** a restore adds a file `restored` to the snapshot, and the job that wrote the snapshot then leaves it out of its rotation. The restored job removes it as before.
The file names no job: one that crashed before its submission would leave a mark that no later job recognizes as its own. The old job's end still removes
everything. After its publication the restored job could not publish anyway, and a cancel must not leave a snapshot that the next command restores.
