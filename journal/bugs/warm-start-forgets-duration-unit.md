# A warm start forgets the unit of a duration column

- **Status:** open
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the fixes to input and clients
- **Test:** `tests/cluster/test_value_spellings.py::test_warm_start_on_null_durations_keeps_their_unit`
- **Known issue:** After a warm start on CSV, or on a sample with only null durations, `Predictor` refuses a `timedelta` and misreads a `timedelta64` of another unit.

`Predictor` gave 0.250 instead of 0.701. `update_column_profiles` replaces [the model's unit](predictor-refuses-durations.md) with the sample's, which is 0.
Keeping the earlier unit if no sampled file has one is left to try.

**Cost:** none.
