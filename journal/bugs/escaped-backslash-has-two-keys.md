# An escaped backslash in Spark's CSV has two keys

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the property test of random tables
- **Test:** `tests/cluster/input/test_random_tables.py::test_escaped_backslash_has_one_key_in_all_rows`

The quote syntax is detected for each row, and RFC 4180 comes first. `"a\\b,c"` thus keeps both backslashes, unless its row also has an escaped quote.

**Tried:** Spark's escapes for all rows if a sampled row had `\"`. One row then changed the keys of all others, between
[a model and its scored file](escaped-quote-changes-other-rows.md), in [other writers' files](spark-escapes-applied-to-other-writers.md), and in
[converted files](converted-file-has-other-escapes.md). That was worse than this bug, so it was undone.

No detection can be right: Spark writes `a\b,c` and an RFC 4180 writer writes `a\\b,c` as the same bytes, and a file of either need have no other
escape. A refusal would meet every RFC 4180 file with JSON or a UNC path in a quoted cell. **Cost in 0.4.0:** none.

**Fix in 0.5.0:** planning [infers once](../infer-once.md) which escapes the input has, and the model stores that. Spark escapes every backslash in a quoted cell, so JSON
and UNC paths show RFC 4180. `\\` in an input that shows neither is refused, with both values of `--quoting`. Released models keep their keys.
