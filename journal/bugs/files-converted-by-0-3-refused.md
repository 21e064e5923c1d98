# The refusal of files that two releases converted names no remedy

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/input/test_value_spellings.py::test_released_model_refuses_a_file_that_was_converted_with_new_keys`

Files with a midnight timestamp or `1e+05` have other keys when 0.3.0 converts them, so a job rightly refuses to mix them with newer ones, even without a model.

**Fix:** the message and the upgrade steps say to convert them again. **Cost:** none.
