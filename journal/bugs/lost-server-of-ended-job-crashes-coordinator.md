# A lost server of an ended job crashes the active coordinator

- **Status:** fixed
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** `build/simulate`, seed 2746
- **Test:** `tests/simulation/failure_cases_test.cc::LostServersOfAnEndedJobCrashNoCoordinator`

The coordinator kept the IDs of a job's lost servers after that job had ended. When a worker joined, [its check for
isolation](joining-workers-prolong-partition-stall.md) looked them up in a shard map that lacked them. No release had that check.

**Fix:** the IDs are dropped while no open job has a map.

**Cost:** none.
