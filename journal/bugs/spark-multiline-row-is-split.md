# The first line of a multiline row with backslash escapes is read or skipped as a row

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the property test of random tables
- **Test:** `tests/cluster/input/test_random_tables.py::test_unclosed_quote_after_a_backslash_escape_is_not_skipped`

Only RFC 4180 decided whether a quote was unclosed. After `\"` it often is not, so the line was read with literal quotes, or skipped under
`--max-bad-rows`, or refused without naming `--quoting`.

**Fix:** a row that fits neither syntax, and has an unclosed quote in either, is never skipped. **Cost:** skipping a malformed RFC 4180 row with a
cell such as `"C:\"` takes `--quoting double`.
`predict` also took such a first line for a title; it now leaves a line with an unclosed quote to the parser.
