# A warm start on a converted file replaces the model's list separator

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the fixes to input
- **Test:** `tests/cluster/input/test_converted_types.py::test_two_list_separators_require_the_option`

The model's lists were `a|b`. The next file had single elements, of which `video games` made its conversion detect a space. The new model
then read `a|b` as one feature, as in 0.3.0.

**Fix:** either separator may be the right one, so two different ones are refused unless the command has `--list-separator`.
That option replaces the model's separator, for converted files as for text, and as in 0.3.0. This breaks no promise: a warm start keeps its model's settings only unless the command changes them.

**Cost:** files that really have different separators need that option.
