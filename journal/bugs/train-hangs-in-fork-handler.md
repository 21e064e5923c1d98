# `train` on remote input hangs at its start, about once in 600 runs

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** a test that failed once
- **Test:** `tests/unit/object_store/process_local_test.cc::ChildConstructsItsInstanceOnlyWhenItIsUsed`

`train` printed nothing and never submitted its job. A loop of the same command, on Parquet in S3 and a loaded machine, hung in 2 of 1,239 starts.

One thread forks to run `etcd --version` while another plans the job. A fork handler constructed the child's transfer pool, which calls
`atexit`. If the planner held libc's lock of the exit handlers at that moment, the child waited for it forever. Release 0.3.0 has the same code.

The handler now only clears a pointer, and the child constructs such an object when it uses one. There is no other fork handler.
The loop then hung in none of 2,785 starts.

**Cost:** none.
