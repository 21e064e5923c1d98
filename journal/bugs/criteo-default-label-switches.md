# A warm start of a Criteo model switches its label, if no option named it

- **Status:** open
- **Severity:** 2
- **Area:** Input
- **Found by:** an independent test
- **Test:** `tests/open_bugs/readers/criteo-default-label-switches/repro.py` (expected to fail)
- **Known issue:** With `--format criteo` and no `--label-column`, a warm start or `evaluate` silently takes another label if the header gains or changes to `click`. Pass `--label-column` in the first training.

This is the remainder of [criteo-warm-start-switches-label](criteo-warm-start-switches-label.md). `resolve_criteo_header` stores no name for a default label, so each file chooses again.
A model of purchases then predicted 0.50 for a rate of 0.10. For the same reason, a model of `--label-column clk` refuses its own text if that is converted without the option or `--model`.

Left to try: store the default label's name in a new field of the schema. In `label_column`, it would make released models refuse new conversions.
