# A threaded worker exceeds `--input-memory-mib` on Parquet with large pages

- **Status:** partly fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of resource limits
- **Test:** `tests/cluster/test_input_limits.py::test_large_pages_stay_within_the_input_memory`, `tests/cluster/test_input_known_issues.py::test_uncounted_large_pages_stay_within_the_input_memory`
- **Known issue:** A worker with many threads can exceed `--input-memory-mib` on Parquet pages of tens of megabytes if the footer does not count the pages (DuckDB's files excepted).

16 threads took 944 MiB of 256 MiB with pages of 37 MiB. `estimate_costs` counts at most 2 MiB for each column, so a decoder is opened for every
thread. Readers would have to report the buffers that they hold.

**Fix:** a reader's estimate includes the mean page size of each column that it reads, from the footer's uncompressed sizes and page counts. DuckDB
records no counts, so its chunks count as pages of up to 100 MB. **Cost:** such files are decoded by fewer threads.
