# One flipped bit on one coordinator's disk publishes a model with units applied twice

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** the tester of the coordinators
- **Test:** `tests/cluster/coordinators/test_coordinator_recovery.py::test_damaged_database_is_not_the_seed`, `tests/unit/coordinator/stored_values_test.cc`, `tests/unit/submit/commit_history_test.cc`

A bit of `min_clock` flipped in the snapshot of the seed. Four clocks ran again, and the model was published with exit
status 0. The hash chain covered only batches, and the last check compared the history with a count from the same
snapshot.

The snapshot, the history pages, the tail and the seed record now end with a checksum field, and are
[verified](corrupt-seed-replaces-intact-logs.md) before they are copied. Values of earlier releases have none, and still
load. Before it publishes, the submitter checks against the specification alone that the history has every unit exactly
once. That also covers a damaged snapshot of an earlier release.

**Cost:** format: the commit log is version 4, because 0.3.0 would copy a snapshot's checksum into its next snapshot as
an unknown field. One hash for each transaction and one set insertion for each exported unit are on the path of
`benchmarks/main_job`.
