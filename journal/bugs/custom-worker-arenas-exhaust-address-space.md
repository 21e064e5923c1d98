# A custom worker aborts under `ulimit -v`

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** a tester of the clients
- **Test:** `tests/cluster/input/test_input_limits.py::test_threads_of_a_custom_worker_reserve_no_arenas_under_an_address_space_limit`

On 1,000,000 shuffled Parquet rows and three cores, a Python worker of 0.3.0 aborted 8 times in a minute under a limit of 1,200 MiB. The current worker passed there, and aborted once
under 700 MiB. glibc reserves 64 MiB of address space for each thread's arena.

**Fix:** under `RLIMIT_AS` or `RLIMIT_DATA` a custom worker creates no further arena, like the server and the built-in worker.
Under 700 MiB the peak address space is now 548 MiB, without an abort in two runs.

**Cost:** under such a limit, the program's threads share malloc's lock.
