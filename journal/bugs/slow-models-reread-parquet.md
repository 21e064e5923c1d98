# Slow models read remote Parquet 5 to 24 times

- **Status:** open
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** a reading of the journal (K45)
- **Test:** `tests/cluster/input/test_reassignment.py::test_slow_model_reads_a_remote_row_group_once`
- **Known issue:** A slow model downloads remote Parquet several times over if it has fewer row groups than workers.

A slow model's split is cut into parts for several workers, and each fetches the whole row group: 6.7 times the
file in the test. Every row is still applied once.

The test's file has 1.87 MB, of which a worker fetches 1.43 MB in one request to decode its first rows. A compressed page and its dictionary
decode only whole, and a worker has no port on which to pass them to another. So a single read needs a single worker for each row group:

| The test's job, one run each | Bytes read, relative to the file | Time |
|---|---|---|
| Six workers | 6.1 | 4.3 s |
| One worker, as if the split were not cut | 1.0 | 20.1 s |
| Six workers, row groups of 4,000 rows | 1.8 | 4.1 s |

Leaving the other workers idle is worse than the repeated reads, so the parts stay.

The night of `dcn`, with 12 row groups for each worker, downloads [about 1.5 times its input](../bounded-rereads.md#parquet-under-the-deep-model).
