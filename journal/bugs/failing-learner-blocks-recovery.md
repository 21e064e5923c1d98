# A coordinator whose etcd cannot resolve its peers blocks the recovery of the other two

- **Status:** open
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the fixes to the core
- **Test:** `tests/cluster/coordinators/test_name_resolution.py::test_recovery_continues_without_a_member_whose_lookups_fail`
- **Known issue:** If name lookups fail on the first of `--coordinators` and a second one restarts, nothing commits until the lookups work again.

The two healthy coordinators had no quorum within 20 s in 6 of 7 runs. All members voted 3 s after the lookups worked, and nothing was lost. With failing
lookups on the last coordinator, the others recover. The test depends on a race, and failed in 0 of 6 runs on a loaded machine.

By reading, the healthy joiner yields to the earlier address, which takes [etcd's only learner slot](dead-learner-blocks-recovery.md) again at each retry. It
could remove its own learner and wait after a failed start. That was not tried: it was found too late for a fix to be tested.

**Cost:** none.
