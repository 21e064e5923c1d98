# Workers whose reads had failed were neither used again nor excluded

- **Status:** fixed
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** CI, as an intermittent failure of `test_workers_without_credentials_that_join_first_are_excluded`
- **Test:** `tests/unit/scheduler/splits_test.cc::WorkersThatCannotReadAreExcludedIfEverySplitHasFailed`

A worker is excluded when it fails again after its unit has succeeded elsewhere. A failed read makes the rest of its split a retry, and
retries go only to workers without failures. If every split of a small job had failed once, the other workers got no further task, and
stayed `idle`. Under load the cluster test failed in 1 of 16 runs, and in 1 of 12 with release 0.3.0.

A worker whose unit has succeeded elsewhere may now take a retry that has no deadline. That task either excludes it, and counts
against no unit, or clears its failures. The unchanged cluster test then passed 64 of 64 runs under load.

**Cost:** one more failed read for each such worker.
