# An upgrade changes committed values of an unfinished custom job, and its replicas then differ

- **Status:** fixed
- **Severity:** 1
- **Area:** Clients
- **Found by:** the tester of the fixes to clients and reassignment
- **Test:** `tests/unit/table/window_optimizer_test.cc`: `OnlyVersion0MovesAValueWithoutAGradient`, `OnlyVersion0TakesAKeyThatIsNotAdmittedForPresent`; `tests/cluster/jobs/test_upgrade.py::test_job_of_release_0_3_keeps_its_bits`

The fixes for [frozen parameters](dense-frozen-parameters-change.md) and for [keys that are not
admitted](assign-if-absent-lost-before-admission.md) changed how a server applies a commit. After an upgrade it
replayed its WAL with the new rules: 791 of 1,600 committed `ftrl` values changed, and 19 of 24 shards differed
between replicas with different checkpoints. No release had this bug.

A job now has a `rule_version`, which selects all three changes. A job of an earlier release has version 0, and
keeps its rules, with those two bugs, to its end.

**Cost:** one more field in a job's specification.
