# `predict` refuses two adjacent multiline addresses

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the fixes to input
- **Test:** `tests/cluster/input/test_input_consistency.py::test_adjacent_unlabeled_addresses_are_one_row`

An unlabeled file that 0.3.0 scores was refused with "quotes join 5 lines". [The check of the spacing](two-column-multiline-csv-refused.md) examined only
the separators before the first and after the last multiline cell, and this row's only separator was between them.

**Fix:** the splitter reports the spacing of every separator between cells. **Cost:** a comparison for each cell of a row with quotes.
