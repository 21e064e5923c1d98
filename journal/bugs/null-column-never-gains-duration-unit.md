# A duration column that is null in its first night never gains a unit

- **Status:** open
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the fixes to input
- **Test:** `tests/cluster/test_null_durations.py::test_column_without_values_gains_the_unit_of_a_warm_start`
- **Known issue:** If a Parquet column had the type null when its model was first trained, later durations in different units get different keys, without an error.

The second night had seconds. The same durations in nanoseconds then scored 0.503, against 0.015 and 0.986. Release 0.3.0 converts no units at all.

[A column that was learnt without a unit never gains one](old-model-adopts-other-duration-unit.md), and a model does not record that a column has
never had a value. Recording that was not tried. `merge_column_profile` also drops the unit of a later converted file.

**Cost:** none.
