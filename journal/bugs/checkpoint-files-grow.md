# Reused checkpoint files grew to the size of the largest shard

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the tester of the servers
- **Test:** `tests/unit/server/storage_test.cc::CheckpointTest.ReusedFileShrinksToItsRows`

With shards of unequal size, 62 MiB of rows took over 4.4 GiB of disk. A checkpoint overwrites any shard's former file,
and never truncated it.

A finished checkpoint is now truncated if its file is over a quarter longer than its records. WAL segments had the same
mistake, and are truncated when they are closed.

`CheckpointTest.OverwritesAReplacedFileAndRefusesItsOldRecords` required that 10 rows keep the file size of 1,000, which
is this bug. It now writes 800 rows, and so still checks that the file is reused with its old size.

**Cost:** one `fstat` for each checkpoint and segment, which is on the path of `benchmarks/main_job`. With unequal
shards, more writes extend a file.
