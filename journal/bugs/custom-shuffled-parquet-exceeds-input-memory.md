# A custom worker on shuffled Parquet takes several times `input_memory_mib`

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/input/test_input_limits.py::test_custom_worker_on_shuffled_parquet_stays_near_the_input_memory`, `tests/cluster/input/test_input_limits.py::test_custom_worker_on_shuffled_parquet_survives_a_data_limit`

With a budget of 250 MiB, a Python worker's memory grew by 675 to 992 MiB. A shuffled source stored 4 bytes of field index for each feature, which the
estimate of 10 bytes omits. More important, sources and runs are allocated by different threads, and each thread's arena retained what was freed in it.

**Fix:** field indexes below 256 take one byte. A custom worker keeps a source's rows in anonymous mappings, and trims the heap during the scan. The same
worker grows by 266 MiB. **Cost:** a custom worker's shuffled scan takes page faults for all its rows, and calls `malloc_trim` every 2^21 features.

Trimming frees resident pages, but `RLIMIT_DATA` still counts them: under a limit of 400 MiB, a worker aborted in two of three jobs. Under that limit or
`RLIMIT_AS`, a worker now maps each block of 128 KiB or more separately. It aborted in none of 26 jobs, nor in one under 300 MiB.
**Cost:** such a process, including the user's code, takes page faults for each large block.
