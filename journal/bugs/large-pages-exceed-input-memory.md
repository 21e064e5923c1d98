# A threaded worker exceeds `--input-memory-mib` on Parquet with large pages

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of resource limits
- **Test:** `tests/cluster/input/test_input_limits.py::test_large_pages_stay_within_the_input_memory`

16 threads took 944 MiB of 256 MiB with pages of 37 MiB. `estimate_costs` counted at most 2 MiB for each column, so a decoder was opened for every
thread.

**Fix:** a reader's estimate includes the mean page size of each column that it reads, from the footer's uncompressed sizes and page counts. DuckDB
records no counts, so its chunks count as pages of up to 100 MB. In another footer without counts, the header of the largest chunk's first data page
gives the size. The same worker now takes 275 MiB. **Cost:** such files are decoded by fewer threads, and inspecting one without counts takes one more read.
