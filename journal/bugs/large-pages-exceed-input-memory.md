# A threaded worker exceeds `--input-memory-mib` on Parquet with large pages

- **Status:** open
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of resource limits
- **Test:** `tests/cluster/test_input_limits.py::test_large_pages_stay_within_the_input_memory`
- **Known issue:** A worker with many threads can take several times `--input-memory-mib` on Parquet pages of tens of megabytes.

16 threads took 944 MiB of 256 MiB with pages of 37 MiB. `estimate_costs` counts at most 2 MiB for each column, so a decoder is opened for every
thread. Readers would have to report the buffers that they hold. No fix was tried. **Cost:** none.
