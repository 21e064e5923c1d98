# An escaped backslash in Spark's CSV has two keys

- **Status:** open
- **Severity:** 2
- **Area:** Input
- **Found by:** the property test of random tables
- **Test:** `tests/cluster/test_random_tables.py::test_escaped_backslash_has_one_key_in_all_rows`
- **Known issue:** Without `--quoting backslash`, an escaped backslash in Spark's CSV is unescaped only in rows that also have an escaped quote.

The quote syntax is detected for each row, and RFC 4180 comes first. `"a\\b,c"` thus keeps both backslashes, unless its row also has an escaped quote.
A syntax for each file would have to be stored in its layout, and would still miss files without an escaped quote in the sample. No fix was tried.
**Cost:** none.
