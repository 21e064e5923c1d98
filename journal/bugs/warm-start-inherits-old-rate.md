# A warm start from a 0.1.0 model inherits its explicit learning rate

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of upgrades
- **Test:** `tests/cluster/models/test_inherited_settings.py::test_warm_start_drops_the_rates_of_release_0_1`

The operator removed `--learning-rate 0.5`, as the changelog said, and the warm start took it from the model.
The rate has another meaning since 0.2.0, so the log-loss was 0.543 instead of 0.50, and the model was
rejected.

`inherit_model_settings` now drops both rates and `--damping` of a model whose table does not blend updates.
The search ignores that table's rates too. A model that 0.2.0 or 0.3.0 trained with such an inherited rate
cannot be told from one whose rate was meant, and still passes it on. [An unfinished
job](old-explicit-rate-kept.md) had the same mistake.

**Cost:** none.
