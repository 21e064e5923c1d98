# A coordinator whose promotion was interrupted counts as a lost disk

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** `simulate --membership`, in one of 8,000 seeds
- **Test:** `tests/cluster/workers/test_simulation_seeds.py::test_interrupted_promotion_and_a_lost_machine_need_only_one_declaration`

In seed 7137, one machine was gone for good, and another had a directory that was marked as a voter's, but whose own log did not list it as one. etcd refuses such a directory, so the log counted as corrupt,
and the cluster waited for `spotps recover`.

etcd does not sync a commit index by itself. A member was killed just after its promotion, and the inspection read the index that covers the promotion from the page cache. It wrote the `voter` file, and deleted the older
directory. A power loss then dropped that index. The inspection now syncs a directory's files before it marks them.

The simulated disk listed a file as an empty directory, so the first version of the fix synced nothing there. Seed 569 failed with it, and is now in the test. This has only been simulated;
etcd 3.4.23 and 3.5.16 do refuse a learner's directory.

**Cost:** one sync of each file of a directory whose start was interrupted.
