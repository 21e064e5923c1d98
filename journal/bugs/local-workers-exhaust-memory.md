# 100 workers on one machine exhaust 32 GiB on remote Parquet

- **Status:** open
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** a reading of the journal (K28)
- **Test:** `tests/cluster/test_reassignment.py::test_train_divides_the_input_memory_among_its_workers`
- **Known issue:** Each worker's default input memory is half of the machine's, so many workers on one machine can exhaust it on remote Parquet.

Reproduced at a quarter of the size, with `benchmarks/scheduling/run remote-revocations --workers 24 --servers 2` on
4 shared cores, once for each build. The total is the anonymous memory of all processes, the mock store included.

| Build | Peak of each worker | Total | Stopped |
|---|---|---|---|
| ff7886e | 189 to 317 MiB | 8.4 GiB | after 75 s |
| f81d6a9 | 205 to 500 MiB | 10 GiB | at that limit, after 20 s |

The mean peaks, 257 and 298 MiB, would be 25 and 29 GiB for 100 workers. One run each does not show whether the
builds differ. Cause, from reading: each worker's default budget is half of the memory that it may use, and `train`
passes no `--input-memory-mib`, so nothing bounds the sum. Dividing the budget is not yet tried. It would not be a
bound either, because the oldest two runs and one decoder may exceed a budget.

Letting `train` divide `measure_free_memory()` among its workers was tried, and withdrawn: that figure includes the limits of
one process, so under `ulimit` each worker would get far too little.
