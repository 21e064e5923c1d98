# A warm start of a custom job without `--data` forgets `--expiry-runs` and `--admission-count`

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_admission_and_expiry.py::test_warm_start_without_data_keeps_admission_and_expiry`

The second night's model kept an expired key and admitted a rare one. The submitter inherited the model's settings only if the job
had input locations. A custom job now inherits them without. `--label-type`, the one setting that needs input, was already left
out in that case.

**Cost:** none.
