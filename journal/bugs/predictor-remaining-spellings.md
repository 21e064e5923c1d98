# In a text column, `Predictor` misses small and large numbers and padded times

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the fixes to clients
- **Test:** `tests/cluster/input/test_value_spellings.py::test_predictor_finds_the_spelling_of_a_typed_value_in_a_text_column`

`Predictor` gave 0.04 where `predict` gave 0.98: for 0.0005 with a model of 0.3.0, for a float32 of 1e20, and for a timestamp whose CSV text ends in
`.120000`. A categorical column keeps its text, and `Predictor` tried one text for a typed value.

**Fix:** if the model lacks that key, `Predictor` tries a number below 0.001 or from 1e16 with and without an exponent, and a time with its trailing zeros.
It does not try a `T` or a zone, and a column that is used only in crosses has no keys to compare.

**Cost:** such a value is encoded up to six times. A released model's `Predictor` now applies weights that it used to miss.
