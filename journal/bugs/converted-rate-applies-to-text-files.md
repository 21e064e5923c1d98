# A converted file's sampling rate is applied to the text files beside it

- **Status:** fixed
- **Severity:** 1
- **Area:** Built-in models
- **Found by:** the tester of the built-in models
- **Test:** `tests/cluster/models/test_row_weights.py::test_rate_of_a_converted_file_applies_to_text_files_only_if_given`, `tests/cluster/models/test_row_weights.py::test_rate_of_a_converted_validation_file_overrides_nothing`

`--data sampled.bin unsampled.csv` published a model that predicted 0.12 of the clicks. An input has one rate,
and `apply_binary_schema` took it from the converted file.

Nothing says whether the text file was sampled, so that input is ambiguous. `check_converted_rate` refuses it
unless the command gives the same rate. It also covers `--validation`, where a stored rate overrode
`--validation-negative-sampling-rate`, and `convert`. `predict` uses no weights, and accepts the mixture. Two
converted files with different rates were already refused.

**Cost:** a command that mixes such files must state the rate.
