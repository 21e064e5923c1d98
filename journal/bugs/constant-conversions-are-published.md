# A warm start in which every conversion is 0 is published

- **Status:** fixed
- **Severity:** 1
- **Area:** Built-in models
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/models/test_gate_by_label.py::test_broken_conversions_are_rejected`

All 69,000 clicks of a night had the conversion 0. The model predicted 0.011 of the held-out conversions, with a log-loss of 0.83 against the constant's 0.37.

A label with one value has no slope, so the check of the labels passed it. The rule for 100,000 equal labels counted only the measured units. If `--validation` had the same fault, it
even showed `--init-model` to be worse than the constant, which turned the check off.

**Fix:** a label also contradicts `--init-model` if one of its values is [far rarer than predicted](../one-gate.md#the-check-of-the-labels). That covers a few stray conversions as well. The rule for equal labels counts in a sample of up to 4 million rows.

**Cost:** a warm start whose rate really falls over 32-fold, with too few clicks left to show a slope, needs `--validation` or `--max-regression inf`.
