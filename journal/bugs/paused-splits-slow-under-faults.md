# A shuffled job with 16 MiB of input memory hardly advances under frequent faults

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the independent check of histories (K27, K37)
- **Test:** `tests/cluster/test_history.py::test_shuffled_job_with_little_memory_finishes_under_frequent_faults`, with `SPOTPS_LONG_TESTS=1`
- **Known issue:** With shuffled remote input, about 16 MiB of `--input-memory-mib` and workers that live for seconds, a job advances very slowly.

`tools/check-history --scenarios paused_splits` had reassignments of 10.4 s and 76 s, and once no end in 400 s.
With [urgent units](aborted-run-prepared-last.md), the bounds 0 and 3 passed twice each, on three cores of an
overloaded machine. The shuffled run, with the bound 1, was at 94% when its 400 s ended. Each 11 MB of rows costs a
scan of the whole input, which starts again whenever its worker is lost.

**Cost:** see that fix.

A later run with the bound 1, on four shared cores, ended after 333 s with five reassignments over the limit, the
slowest 21.2 s. Its shuffled job reads Parquet, which seek points do not concern, and made 191,576 requests, where the
job in time order on gzip made 402.
