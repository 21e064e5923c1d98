# A coordinator whose etcd cannot resolve its peers blocks the recovery of the other two

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the fixes to the core
- **Test:** `tests/cluster/coordinators/test_name_resolution.py::test_recovery_continues_without_a_member_whose_lookups_fail`

The two healthy coordinators had no quorum within 20 s in 6 of 7 runs. All members voted 3 s after the lookups worked, and nothing was lost. With failing
lookups on the last coordinator, the others recover. The test depends on a race, and failed in 0 of 6 runs on a loaded machine.

The member that cannot join took etcd's only learner slot again at each retry. The other one now [revokes and removes it after 5 s](../learner-revocation.md).

**Cost:** none.
