# With `--max-bad-rows` above 0, the pause names no malformed row

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/input/test_input_limits.py::test_pause_names_the_malformed_row_beyond_the_limit`, `tests/cluster/input/test_input_known_issues.py::test_pause_names_a_malformed_row_without_reading_earlier_rows`

Each range has the whole budget, and workers report only counts, so the coordinator's check of the total has no location. A commit would have to
carry the description of a skipped row.

**Fix:** the job's totals record the units of the latest commit with malformed rows. After such a pause the command reads those units, and names a row.
For a job that an earlier release paused, it searches from the start for 30 s. The expected failure denied the command every read; its replacement
denies it the first 50 MiB, which a search from the start needs. **Cost:** two fields in the coordinator's snapshot, and the command reads one run again.
