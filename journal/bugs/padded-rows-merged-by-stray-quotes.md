# `predict` merges padded rows between stray quotes

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/input/test_padded_rows_merged_by_stray_quotes.py::test_stray_quotes_do_not_merge_padded_rows`

A regression of [the fix for multiline addresses](two-column-multiline-csv-refused.md): 53 lines gave 2 predictions. After an unpadded comma in the
first line, as in `1,000`, `check_joined_lines` counted no padded inner line as a row.

**Fix:** only separators outside the multiline cell tell the file's spacing, and spacing affects only the count of inner rows, so whatever 0.3.0
refused is refused. Complete rows before a last line with an extra separator are refused too. Two lines of which the second is malformed stay one
row: only that reading parses. **Cost:** as in 0.3.0, an unlabeled row whose last two lines each have all columns needs `--multiline-rows`.
