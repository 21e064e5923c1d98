# In a converted file, the shortest text of a large float32 has an unknown key

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the fixes to models
- **Test:** `tests/cluster/input/test_converted_float_text.py::test_converted_float_text_is_scored_as_its_text_or_refused`

A model of the float32 values 2^30 and 2^32 scored the CSV cells `1073741800` and `4294967300` as 0.03 and 0.97, and their converted copy as 0.5, with exit
status 0. 0.3.0 gives 0.5 for both. It is a remaining case of [two keys for one float](float32-whole-numbers-have-two-keys.md).

By reading, `convert` stores the text's keys, and the check of a converted file ignores `has_large_floats`. No fix was tried: it was found too late for one to be tested.

**Cost in 0.4.0:** none.

**Fix in 0.5.0:** a converted file records that its cells may be shortest texts, and is refused beside a model or a file of the floats, and conversely. `convert --model` or
`--schema` gives it the floats' keys. A column that also has exact identifiers is not one of floats, so there `1073741800` is an identifier.
