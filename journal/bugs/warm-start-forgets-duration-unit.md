# A warm start forgets the unit of a duration column

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the fixes to input and clients
- **Test:** `tests/cluster/input/test_value_spellings.py::test_warm_start_on_null_durations_keeps_their_unit`, `tests/cluster/input/test_value_spellings.py::test_warm_start_keeps_the_unit_of_durations`

`Predictor` gave 0.250 instead of 0.701. `update_column_profiles` replaced [the model's unit](predictor-refuses-durations.md) with the sample's, which was 0.

**Fix:** a column keeps its unit in every warm start, also on converted input and with `--accept-column-changes`.

**Cost:** none.
