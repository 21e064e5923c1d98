# With `--max-bad-rows` above 0, the pause names no malformed row

- **Status:** partly fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/test_input_limits.py::test_pause_names_the_malformed_row_beyond_the_limit`, `tests/cluster/test_input_known_issues.py::test_pause_names_a_malformed_row_that_only_workers_read`
- **Known issue:** A job that exceeds a `--max-bad-rows` above 0 names a malformed row only if the command finds one within 30 s of reading; `spotps convert` always names it.

Each range has the whole budget, and workers report only counts, so the coordinator's check of the total has no location. A commit would have to
carry the description of a skipped row.

**Fix:** after such a pause the command reads the input up to its first malformed row, and names it. After 30 s it names `spotps convert` instead.
**Cost:** the command exits up to 30 s later.
