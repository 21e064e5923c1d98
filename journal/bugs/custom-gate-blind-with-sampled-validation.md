# With sampled non-clicks in `--validation`, the gate publishes a custom model with inverted ranks

- **Status:** fixed
- **Severity:** 1
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/clients/test_custom_gate.py::test_sampled_non_clicks_do_not_hide_inverted_effects`

At a click rate of 0.1% and `--validation-negative-sampling-rate 0.01`, a model with an AUC of 0.27 and a log-loss 11% above the constant's passed.

The custom gate had its own standard error, from the weighted loss and the unweighted row count. That was almost ten times too wide.

**Fix:** validation units report [the sums that the built-in gate uses](../one-gate.md), and one function judges both.

**Cost:** about 190 bytes for each label in a validation unit's commit record.
