# One file of 10,000 columns is refused with "Use fewer, larger files"

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the limits
- **Test:** `tests/cluster/input/test_input_verification.py::test_file_with_ten_thousand_columns_is_trained_on`

The settings repeated the schema as uncompressed text, beside a workload that was just too small to be compressed. A text above 64
KiB is now replaced by its column count and fingerprint. A resume computes that setting from both workloads, so earlier jobs are
unaffected.

**Cost:** none.
