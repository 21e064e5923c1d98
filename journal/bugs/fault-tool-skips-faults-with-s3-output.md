# With an `s3://` output the fault tool applies no fault

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the deployment
- **Test:** `tests/faults/test_fault_tool.py::test_remote_output_is_refused`

The tool took the URL for a local path, and waited for a `cluster.json` there. Its usage has always said `--output DIRECTORY`, and
it has no client for a store, so it now refuses the URL at the start. It also accepts `keeps_targets = false`, and counts a
`join`.

**Cost:** none.
