# A warm start gives a released model the wrong unit of durations

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the fixes to clients
- **Test:** `tests/cluster/input/test_value_spellings.py::test_warm_start_gives_no_unit_to_counts_of_an_unknown_unit`

A model of 0.3.0 had learnt microseconds, and its first warm start read nanoseconds. It adopted that unit, so [the readers converted](predictor-refuses-durations.md)
the original file, which then scored 0.502 instead of 0.006 and 0.994. No release had this bug.

**Fix:** only a column that is new to the model takes a unit from the sample.

Arrow also reports a dictionary of durations as plain integers, so such files were not converted. The unit now comes from the stored schema itself
(`test_dictionary_of_durations_is_read_in_the_unit_of_the_model`).

**Cost:** a column that was learnt without a unit never gains one, so `Predictor` takes only its counts, as in 0.3.0.
