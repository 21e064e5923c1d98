# A small job with a burst of long rows depends on the fleet

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the tester of the fixes to input limits
- **Test:** `tests/cluster/input/test_input_limits.py::test_small_job_with_a_burst_of_new_keys_has_one_partition`

An `fm` job of 720,896 rows with a burst of 2.9 million keys predicted differently, by up to 0.0078, with one and with four workers. No release had this bug.
[Dividing its units](burst-pauses-converted-input.md) multiplied its partitions, and only a job with one partition gets the staleness bound 0.

**Fix:** a job below 0.82 million rows keeps its one partition.

Its divided units then did not merge into runs, and it took 73 to 81 s, against 9 to 13 s with 0.3.0. Units that do not merge are now divided by more than 4 only as far as
the 240 MiB of a push require (`test_burst_that_fits_in_a_push_divides_only_units_that_merge`).

**Cost:** with a burst near or above that limit, such a job has up to 1,024 times as many attempts, one after the other.
