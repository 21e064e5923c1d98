# An old cluster's submitter removes the snapshot that a restored job is loading

- **Status:** open
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the independent check of 0.5.0
- **Test:** `tests/cluster/snapshots/test_snapshot_faults.py::test_old_cluster_returns_during_the_load_of_its_snapshot`
- **Known issue:** If the old cluster's submitter returns while a restored job still loads its snapshot, it can remove that snapshot. The restored job then pauses; pass `--restore`, or cancel it.

The old submitter keeps its last two snapshots, and its publication removes all. Nothing in the output tells it that another cluster reads one.
The restored job pauses with `cannot read .../all-rows.json`, and names `--restore`. No commit is lost, because it has trained nothing yet,
and the old job's model is right.

With the default interval, the load would have to outlast two further snapshots, which is over 10 minutes, or the old job would have to end during it.
