# The late-keys quality test failed once in about 170 runs

- **Status:** not reproduced
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the test suite
- **Test:** `tests/cluster/models/test_model_quality.py::test_many_rows_in_flight_keep_the_sequential_gain`

The job once kept 97.9% of the gain, against a limit of 98%. The suspect, a last run that [pulls from a
lagging replica](../job-end-and-calibration.md#lagging-replicas), was removed in 0ec9805, and 104 runs then
passed.

The unchanged test has now passed 160 more runs, four at a time on four cores. At the earlier rate, 264 passes
in a row have a probability of 21%, so the cause is still not proved.

**Cost:** none.
