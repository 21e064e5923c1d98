# With a local output, each worker reads a validation row group from its start

- **Status:** open
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** [the measurements of an export](../start-and-end.md#the-export-was-throttled-by-the-validation)
- **Test:** `tests/cluster/models/test_worker_validation.py::test_workers_fetch_only_their_chunks_with_a_local_output` (long; expected to fail)
- **Known issue:** With a local `--output` and remote Parquet `--validation` without a page index, each `dcn` worker reads its row group from the start; use row groups of about 65,536 rows.

Without a page index, a reader needs all pages before its chunk. With an S3 output, workers read the seekable copy instead, but a local one may be unreachable for them.

In the test, four workers predict one row group of 520,000 rows, and the store sends 3.4 times the file. With row groups of 65,536 rows it sends 1.6 times the file. Each figure is one run.

Walking the page headers would take a round trip for each page of each column, and was not built.
