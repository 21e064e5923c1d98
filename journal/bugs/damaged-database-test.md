# The test of a damaged etcd database fails on a slow disk

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** a CI run, and an independent test of 0.5.0
- **Test:** `tests/cluster/coordinators/test_coordinator_recovery.py::test_damaged_database_is_not_the_seed`

The test failed once in CI, which did not record the assertion. With the sync of `voter.tmp` delayed by 2 s, its last assertion failed in 4 of 9 runs.
That is the likely cause of CI's failure, not a proven one. The test had two races:

- It killed a coordinator whose member was registered in etcd, but whose `voter` file was not yet written. The damaged directory was then skipped without the expected warning.
  The test now waits for that file on all three disks.
- It flipped the bit in the database of a running etcd, which can write the page again from memory, or restore the value from its WAL. This one was found by reading.
  The test now has etcd rewrite its database first, and flips the bit after the kill. The test that needs a running member checks that the member serves the damaged value.

No assertion was removed, and no timeout changed.

The product's part is fixed with [the skipped verification](compaction-skips-verification.md): a damaged directory without a `voter` file is no longer skipped.

After both changes, each sync of `voter.tmp` was delayed by 2 s, and every other sync of `spotps` by a random time of up to 1 s, through `LD_PRELOAD`. etcd's own syncs were not delayed.
Both parameters passed in 54 of 54 runs with etcd 3.4.23, and in 51 of 51 with etcd 3.5.16. Up to 16 runs shared four cores.
