# With `--output` below `--data`, `train` lists its etcd files as input

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_resumed_train_recognizes_its_model_below_the_data`

After one resume, the published command exited with 1, and a repetition after SIGTERM in the planning could not open an etcd file.
The fix of [the wider bug](output-below-data-trains-twice.md) omitted `cluster/etcd-N/` from `kOutputFilePatterns`. It is added.

**Cost:** none.
