# List elements that Python writes with `\xa0` or `\u3000` have other keys than their values

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/input/test_value_spellings.py::test_two_spellings_have_one_key`

`predict` gave 0.82 to 0.91 for a list that `Predictor` scored 0.28. Python prints a list with single quotes, which is not JSON, and escapes unprintable characters.

**Fix:** reading version 3 decodes `\xHH`, `\uHHHH` and `\UHHHHHHHH`. Released models keep their keys. **Cost:** none.
