# `predict` merges padded rows between stray quotes

- **Status:** open
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/test_padded_rows_merged_by_stray_quotes.py::test_stray_quotes_do_not_merge_padded_rows`
- **Known issue:** `predict` merges unlabeled rows between stray quotes if a space follows their separators.

A regression of [the fix for multiline addresses](two-column-multiline-csv-refused.md): 53 lines gave 2 predictions. After an unpadded comma in the
first line, as in `1,000`, `check_joined_lines` counted no padded inner line as a row.

No fix was tried. **Cost:** none.
