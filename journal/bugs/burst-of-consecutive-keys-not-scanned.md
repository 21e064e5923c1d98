# A burst of consecutive keys escapes the scan for long rows, and pauses the job

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** a tester of the input limits
- **Test:** `tests/cluster/input/test_input_limits.py::test_burst_that_fits_in_a_push_divides_only_units_that_merge`, `tests/cluster/input/test_input_limits.py::test_burst_of_consecutive_keys_trains`

An `fm` job with 5.3 million consecutive LIBSVM indexes in one unit trained without a division. With 13 million it paused for good. Such keys compress so well
that the dense range had less than 1 MiB, and [the scan](burst-pauses-converted-input.md) dropped it.

**Fix:** small dense ranges are scanned too, within the budget of 2^26 features.

**Cost:** planning may decode that many features of a binary file whose blocks vary in size.
