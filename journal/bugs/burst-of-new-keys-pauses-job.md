# A burst of long rows with new keys pauses an `fm` job for good

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of resource limits
- **Test:** `tests/cluster/input/test_input_limits.py::test_burst_of_new_keys_trains`, `tests/cluster/input/test_input_limits.py::test_burst_of_new_keys_in_parquet_trains`

With 15 million distinct keys in one unit, its keys and updates exceeded the 240 MiB of a push, or the 256 MiB of a pull. A run is halved only down to one
unit, so every resume paused there.

**Fix:** [the scan for long rows](burst-pauses-converted-input.md) also counts distinct keys, from a sample by hash. The planner halves the units until
they are within the limit at which a worker divides a run. That limit is cautious: 2 million keys with 16 factors.

**Cost:** that of the scan. With `--partitions`, units do not merge into runs, so a job with a burst of 3 million keys, which trained before, took 17 s
instead of 4 s. Without it, the time was the same.
