# A night misses the model that is published during its planning

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_night_continues_the_model_that_is_published_during_its_planning`

Night 3 selected its `--init-model` by a pattern, night 2 published while night 3 was planning, and night 3 then continued from night 1.
All commands exited with 0, and every later model lacked night 2. Release 0.3.0 does the same.

**Fix:** after planning, `submit` asks the cluster for an unfinished job again, then lists the pattern again, and plans anew if its last match
has changed. [The submission is conditional](suspended-submitter-skips-previous-night.md) on no job having run since.

**Cost:** one request and one listing for a job with such a pattern.
