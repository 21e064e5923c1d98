# A model of converted files rounds exact identifiers that it was trained on

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the input fixes
- **Test:** `tests/cluster/input/test_converted_types.py::test_exact_identifiers_after_converted_floats_are_not_rounded`

One converted file had float32 values above 2^24, and a later one exact integers in that column. The merged profile kept whichever came first,
so `predict` rounded 1073741800 to 2^30, although training had its exact key.

**Fix:** exact identifiers take precedence, in any order of the files and the model.

**Cost:** `predict` then refuses large floats in that column, as it already did if the identifiers came first.
