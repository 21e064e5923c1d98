# A duration column that is null in its first night never gains a unit

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the fixes to input
- **Test:** `tests/cluster/input/test_null_durations.py::test_column_without_values_gains_the_unit_of_a_warm_start`, `tests/cluster/input/test_null_durations.py::test_later_converted_file_gives_a_null_column_its_unit`, `tests/cluster/input/test_null_durations.py::test_two_converted_units_after_a_null_column_are_refused`

The second night had seconds. The same durations in nanoseconds then scored 0.503, against 0.015 and 0.986. Release 0.3.0 converts no units at all.

[A column that was learnt without a unit never gains one](old-model-adopts-other-duration-unit.md), and a model did not record that a column had
never had a value. Of several converted files, only the first supplied the unit, and the others were compared only with it.

**Fix:** the schema's `unfilled_field_indexes` lists the columns of which no input has had a sampled value. Such a column takes the unit of its first durations, like a new one.
Schemas of earlier releases list none, so their models keep their keys.

**Cost:** converted files with two units are also refused after a first file that has none.
