# Without `--data`, every warm start erases 92% of a `muon` table's weights

- **Status:** fixed
- **Severity:** 1
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/clients/test_update_kinds.py::test_muon_warm_start_without_data_takes_its_share_of_the_examples`

A warm start with 1% of the model's examples retained 0.080 of a weight instead of 0.976. Only `--data` gives an estimate of the job's examples, and without one its share was 1.

**Fix:** from `rule_version` 3, servers extrapolate the total from the examples that the committed units have reported. It is a function of the log, so replicas agree.
The planner cannot estimate it, since units of two jobs may differ in size.

**Cost:** none. Units that report no examples still give a share of 1.
