# A file that arrives during `convert` makes its result unusable with an earlier model

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the fixer of the jobs, from a tester's lead
- **Test:** `tests/cluster/input/test_convert_listing.py::test_file_that_arrives_during_a_conversion_is_ignored`

The [second pass](converted-file-has-other-version-keys.md) listed the input again. A new file changed each column's checksum, so every column
was marked as having other keys than earlier reading versions, and a model of release 0.3.0 refused the converted file. No release has this bug.

**Fix:** all passes use the first listing.

**Cost:** none.
