# A directory or pattern is given an earlier release's job that has its files in another order

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the input
- **Test:** `tests/cluster/jobs/test_upgraded_commands.py::test_pattern_is_not_given_a_job_with_an_unsorted_list`

After an upgrade, `--data days` resumed the job of `--data days/2 days/1`, and exited with 0 with a model of the reverse order. Release 0.3.0 refuses that command.
[The comparison of the order](reordered-data-gets-other-model.md) accepted any order within one location.

**Fix:** a location's files must be in an order in which a release lists them: name order, or the bytewise order of 0.1.0 and 0.2.0.

**Cost:** none.
