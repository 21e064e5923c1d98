# `read_examples` weights every input by the model's validation sampling rate

- **Status:** fixed
- **Severity:** 2
- **Area:** Python client
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/input/test_column_roles.py::test_read_examples_requires_the_rate_after_sampled_validation`

After `--validation-negative-sampling-rate 0.2`, every non-click of any file had the weight 5. Only `evaluate` checked that the rate of its rows is given.

Both share `check_evaluation_rate`, and `read_examples` has `negative_sampling_rate`. **Cost:** labeled rows for such a model require the argument.
