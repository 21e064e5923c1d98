# A warm start of a Criteo model switches its label, if no option named it

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** an independent test
- **Test:** `tests/cluster/input/test_column_roles.py::test_criteo_model_keeps_a_label_that_no_option_has_named`, `tests/cluster/input/test_column_roles.py::test_criteo_model_accepts_a_conversion_whose_default_label_it_names`

This is the remainder of [criteo-warm-start-switches-label](criteo-warm-start-switches-label.md). `resolve_criteo_header` stored no name for a default label, so each file chose again.
A model of purchases then predicted 0.50 for a rate of 0.10. For the same reason, a model of `--label-column clk` refused its own text if that was converted without the option or `--model`.

**Fix:** the schema's `default_label_column` has the name in the first header. A later header that has this column takes it. One that lacks it is refused, unless
either name is `label` or both are customary. In `label_column`, the name would have made released models refuse new conversions.

**Cost:** a renaming such as `clk` to `click` needs `--label-column` once, as in CSV. A model from before 0.6.0 has no name until its first warm start.
