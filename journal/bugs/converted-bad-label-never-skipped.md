# One invalid label in a converted file pauses the job, whatever `--max-bad-rows` is

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/unit/data/ranges_test.cc`: `AConvertedLabelThatTheModelRefusesIsABadRow`

`convert` keeps any finite label. The binary reader returned an error for one that a click model refuses, without
using the budget of bad rows, so no resume could finish the job. Such a row now ends its batch and counts as a bad
row, as in text and Parquet.

**Cost:** none.
