# An escaped backslash in Spark's CSV has two keys

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the property test of random tables
- **Test:** `tests/cluster/test_random_tables.py::test_escaped_backslash_has_one_key_in_all_files_of_a_model`, `tests/cluster/test_random_tables.py::test_escaped_backslash_has_one_key_without_a_sampled_escaped_quote`
- **Known issue:** If no sampled row of a model's first training input has an escaped quote, an escaped backslash in Spark's CSV needs `--quoting backslash`; otherwise it is unescaped only in rows that have one.

The quote syntax was detected for each row, and RFC 4180 came first. `"a\\b,c"` thus kept both backslashes, unless its row also had an escaped quote.

**Fix:** if a sampled row of an input without a model is valid only with Spark's escapes, these are tried first in every file of the input and of its model, except a file whose sample
has a row that is valid only in RFC 4180, or [an unescaped backslash](spark-escapes-applied-to-other-writers.md). Released models keep their keys. Without such a row the sample is valid RFC 4180, and only a pass over all
input before the first row could tell. **Cost:** planning decompresses 128 KiB of each inspected compressed CSV file.
