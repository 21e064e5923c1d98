# A custom model of several labels that reports only its loss is never compared with the constant

- **Status:** fixed
- **Severity:** 1
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/clients/test_custom_gate.py::test_summed_loss_of_several_labels_is_judged`

A model with a loss of 1.97, against 1.39 for the constant, passed without a warning. An explicit `--max-regression` was ignored too.

The job's totals had only the first label's sum, so the constant's loss was unknown, and an unknown figure skipped the comparison.

**Fix:** a unit that reports a loss also reports the weighted sums of each label. The gate compares the loss with the sum of the constants' losses, and adds their margins.

**Cost:** without predictions only that sum can be judged, so a frequent label can hide a ruined rare one. A program that multiplies a label's loss by a task weight above 1 must report the plain sum, or call `set_predictions`.
