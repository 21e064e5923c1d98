# `NA`, `N/A`, `#N/A` and `None` are features in a column of whole numbers

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/input/test_value_spellings.py::test_missing_whole_numbers_are_no_features`

Only numeric columns tested for these spellings. A column whose sample has whole numbers (`InferredColumn.has_numbers`) now does too; one
with only `NA` and `None` keeps them as categories. The Criteo tokens `\N`, `NULL` and `NaN` had the same mistake, and yield no feature.
**Cost:** reading version 3; released models and their warm starts keep the former keys. Only irregular Criteo tokens take the added check.
