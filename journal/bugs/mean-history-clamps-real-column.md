# A mean-pooled history makes a sparse real column constant

- **Status:** fixed
- **Severity:** 1
- **Area:** Built-in models
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/models/test_value_ranges.py::test_elements_of_a_mean_list_do_not_displace_a_real_column`

With histories of 5,000 items and a `discount` in 1% of the rows, every discount was clamped to 1: the mean prediction was 0.063 for both 150 and 1,900, whose click rates are 0.10 and 0.90.

The elements have the value `1 / n`, so they counted as real features and filled the 4,096 listed ranges. The discounts were outliers among the remaining values. The elements' ranges were discarded only afterwards.

The elements now count as indicators from the start, and a `real` column is listed however many other keys are, so the keys of a cross cannot displace it either. The predictions are 0.068 and 0.899.
A column with under 32 sampled values gets a symmetric limit from its own values, which warm starts raise at most fourfold. `lr` and `fm` share these ranges.
