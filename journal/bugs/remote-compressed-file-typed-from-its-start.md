# A remote compressed file has other column types than a local copy

- **Status:** partly fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** a review of the fix for local files
- **Test:** `tests/cluster/input/test_streamed_types.py::test_remote_gzip_has_the_types_of_a_local_copy`
- **Known issue:** A remote compressed file of over 8 MiB is typed from its start; if that is atypical, correct the printed schema and pass it as `--schema`.

A price that was `unknown` in the first sixth of the rows was numeric in a local gzip and categorical behind a URL. The sample of a streamed file was still that of 0.3.0,
which [its start dominates](compressed-sample-dominated-by-its-start.md).

**Fix:** a streamed CSV file has the sample of a local copy if it is uncompressed, or has at most 8 MiB, which planning downloaded whole anyway.

**Open:** larger files. Two gzip files can differ only in their last bytes and have different types, and deflate cannot be decoded from the middle. Equal types therefore
require the planner to download every sampled object whole before the job starts, whereas objects of any size are to be streamed. The model stores its types,
so all its readers still derive the same keys.

**Cost:** planning downloads each sampled file of up to 8 MiB once more.

Since 0.5.0 training prints the types, and `--schema` with the schema of a local copy gives the remote file the same ones.
