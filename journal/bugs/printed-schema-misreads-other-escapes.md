# A printed schema gives a Spark file's backslash another key

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** a review of the code of 0.6.0
- **Test:** `tests/cluster/input/test_sampled_quotes.py::test_escapes_of_a_file_replace_those_of_a_printed_schema`

With `sampled_quotes: double` in `--schema`, a Spark file's `\"` was read as an escape, since the row is valid in no other way, but its `\\` as two backslashes. Without `--schema`, the file's own escapes decide.

**Fix:** they also replace a declared `double` or `backslash` that a sampled row contradicts. **Cost:** the reading then depends on the sample; `quoting` fixes it.
