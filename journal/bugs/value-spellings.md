# Common spellings of a number, a timestamp or a list element have separate keys

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/input/test_value_spellings.py::test_two_spellings_have_one_key`

`1e+05`, `3e3`, `-0.0`, `2024-01-31T23:00Z`, `01:00:00+00`, escaped quotes in array literals and indented JSON each had a key of their own.
They are now normalized. An exponent without a point counts only among whole numbers, in its shortest form and below 2^63, so `12e34567`
and other hexadecimal identifiers of one length stay distinct. `10:00-11:00` stays text. An unquoted `[a|b]` is still split at the list separator.
`ColumnProfile.has_version_3_keys` makes a released model refuse a converted file whose sample has such a spelling.
**Cost:** reading version 3; released models and their warm starts keep the former keys.
