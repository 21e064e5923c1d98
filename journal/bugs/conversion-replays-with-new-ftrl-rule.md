# The conversion of an unfinished 0.2.0 job changes committed `ftrl` values, and its replicas then differ

- **Status:** fixed
- **Severity:** 1
- **Area:** Clients
- **Found by:** the tester of the fixes to clients and reassignment
- **Test:** `tests/unit/migration/legacy_zero_gradient_test.cc`: `FtrlShrinksAValueWithoutAGradientAsItsReleaseDid`

The fix of [upgrade-replays-with-new-rules](upgrade-replays-with-new-rules.md) holds for jobs of 0.3.0. From 0.2.0, 396 to 791 of
1,600 committed values still changed, by up to 0.065, and `--compare-replicas` failed if a server had restarted before. The same
upgrade to 0.3.0 changes nothing. `LegacyUpdateRule` calls `make_row_kernel` without the job's `rule_version`, whose default is the
current one. From reading, jobs of 0.1.0 take the same path.

It now passes version 0, and that was the only other caller outside the tests.

**Cost:** none.
