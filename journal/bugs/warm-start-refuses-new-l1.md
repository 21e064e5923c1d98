# A warm start of an FTRL model refuses --l1 and --l2

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the tester of the built-in models
- **Test:** `tests/cluster/models/test_inherited_settings.py::test_warm_start_changes_the_penalties_of_an_inherited_optimizer`

The command's options were validated before the model's optimizer was inherited. That validation now accepts
both penalties if `--optimizer` is unset, and `plan_job`, which runs after the inheritance, requires `ftrl`.
No other option's scope depends on an inherited one.

**Cost:** none.
