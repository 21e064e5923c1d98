# 100 workers on one machine exhaust 32 GiB on remote Parquet

- **Status:** fixed
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** a reading of the journal (K28)
- **Test:** `tests/cluster/input/test_reassignment.py::test_train_divides_the_input_memory_among_its_workers`

With `benchmarks/scheduling/run remote-revocations --workers 24 --servers 2`, each worker took 189 to 500 MiB, which
would be 25 to 29 GiB for 100. Each one's default budget was at least 2 GiB, so nothing bounded the sum.

`train` now divides half of the memory that the machine and its control groups have free, and passes each worker its
share in `SPOTPS_INPUT_MEMORY_SHARE`. That caps the default, also of custom workers. An earlier division was withdrawn
because it divided `ulimit`'s limits too, which each process has for itself; the test covers that case. It now reads each
worker's budget from its log, instead of an option from one command line, and allows half of the machine instead of all.

The benchmark was not run again. A worker also needs memory beyond its budget, and separately started workers do not
know of each other.

**Cost:** a share under 2 GiB cannot hold the largest shuffled split, which is then read more than once.
