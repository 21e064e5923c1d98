# A warm start on fully shuffled labels is published

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the week's test, and reproduced by the tester of the built-in models
- **Test:** `tests/cluster/models/test_inherited_settings.py::test_night_of_shuffled_labels_is_rejected`, `tests/cluster/jobs/test_week.py`

The search, from an empty model, found no signal and chose a rate of 0.008 instead of 0.21. The model hardly
changed, and so passed the gate.

A warm start of `lr` or `fm` now keeps its model's rates, as the manual said. The shuffled night then loses
most of the gain (log-loss 0.497 against 0.428), and is rejected. The search still runs from an empty model,
because their models can be too large for the submitter to read. It overrides the model's rates only if the
input drifts, if it asks for over twice the rate (so that a model with a useless rate recovers), or if the
input has over twice the model's examples. Rejecting a model that does not fit its own rows was not chosen:
sound models of drifting input do not fit them either.

In `simulate_delay`, 16 warm cells of the quality suite change by -0.03% to +0.02%. The week's test has its shuffled night again, as well as the night that had replaced it.

**Cost:** none.

**Later:** [a check of the labels](../bounded-influence.md) replaced the inheritance of rates.
