# `predict` scores the reserved key of a converted file as a second intercept

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/input/test_input_limits.py::test_reserved_key_of_a_converted_file_is_a_malformed_row`

Only the LIBSVM parser and training checked for the key 2^64 - 1. The binary reader now treats such a row as malformed, as the parser does.
**Cost:** one scan of the keys of converted LIBSVM files; not measured.
