# `predict` prints no line for an unlabeled row whose cells equal the column names

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/input/test_input_consistency.py::test_unlabeled_row_of_column_names_is_scored_or_refused`

## Findings

- **Trigger:** indicator columns that hold their own name or nothing (`sports,news`), in a file without labels, and a row in which all are set.
- **Actual:** exit status 0, no warning, and 2 lines for 3 rows, so every later prediction is paired with the wrong row. Training reads the same row, which has a label.
- **Expected:** a line for the row, or a refusal, since it cannot be told from a repeated header.
- **Cause (from reading; the control agrees):** `is_repeated_header` (`src/data/text/delimited_parser.cc`) skips the row although the file has no label cell to confirm it.
- **Runs:** 3 of 3. **Control:** the file has labels.

**Fix:** such a row is a header only if the file has a label column or a column of numbers, booleans or times. Otherwise it is refused with both
readings. **Cost:** concatenated unlabeled files that have only text columns need their repeated headers removed.
