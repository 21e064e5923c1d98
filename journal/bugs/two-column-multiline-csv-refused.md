# `predict` refuses an unlabeled file of two columns with multiline addresses

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/input/test_input_consistency.py::test_unlabeled_address_with_commas_is_one_row`

Without a label, each inner line with one comma, such as `Springfield, IL`, counted as a complete row that stray quotes had joined.

**Fix:** an inner line whose separators are all followed by a space is no row if the row's own separators are not,
unless [the last line is complete too](padded-rows-merged-by-stray-quotes.md). **Cost:** none.
