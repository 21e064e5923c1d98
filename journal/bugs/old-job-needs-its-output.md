# An earlier release's job cannot be finished with another or a lost `--output`

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the upgrades
- **Test:** `tests/cluster/test_upgraded_commands.py::test_job_finishes_with_another_output`

Both paths planned a new job, with the current reading rules and file order, and required the stored job to equal it. A lost
conversion is now made directly from its source, with the job's own schema. With another output, the files are compared as a set,
and across reading versions the format is compared on its options. A lost long file list is still planned again; releases before
0.3.0 kept no summary to recover it with.

**Cost:** none.
