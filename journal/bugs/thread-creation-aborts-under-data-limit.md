# A built-in worker under a data limit aborts when it cannot create a thread

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the fixes to reassignment
- **Test:** `tests/cluster/input/test_input_limits.py::test_worker_on_shuffled_text_survives_a_data_limit`

Under `ulimit -d` of 300 MiB, `spotps worker` aborted on 193 MB of shuffled remote text, as in 0.3.0. The limit counts 8 MiB for each thread's stack,
and the free blocks of the worker's heap, which was never trimmed.

**Fix:** under `RLIMIT_DATA` or `RLIMIT_AS`, the worker has stacks of 2 MiB and returns large blocks to the system. A parallel scan that cannot create a thread
runs with fewer. The tester's script passes in 4 of 4 runs; with the last change alone, it passed in 1 of 5.

**Cost:** such a worker takes page faults for each large block.
