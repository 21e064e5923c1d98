# A `dcn` job's validation saturates the machine that has the Parquet file

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the counters of a fleet's object store
- **Test:** `tests/cluster/models/test_worker_validation.py::test_workers_read_the_copy_of_a_long_row_group`, `tests/unit/coordinator/validation_dispatcher_test.cc::LimitsBackupsIfAllChunksAreSlow`

Each worker fetched the whole row group of its chunk, and the slow chunks got backups from every idle worker. A file of 118 MB caused about 17 GB of reads, and the export to the same machines took over 40 s. The figures were right.

**Fix:** workers read the copy in the bucket, and backups follow the measured time of a chunk. [The start and the end of a large job](../start-and-end.md) has the measurements.

**Cost:** a warm start's validation waits for the copy. With a local `--output`, a worker still reads its row group from the start.
