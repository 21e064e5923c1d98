# With `--max-bad-rows` above 0, the pause names no malformed row

- **Status:** open
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/test_input_limits.py::test_pause_names_the_malformed_row_beyond_the_limit`
- **Known issue:** A job that exceeds a `--max-bad-rows` above 0 pauses without naming a row; `spotps convert` with the same options names it.

Each range has the whole budget, and workers report only counts, so the coordinator's check of the total has no location. A commit would have to
carry the description of a skipped row. No fix was tried. **Cost:** none.
