# One heavy validation row fails a sound custom model, and `--publish-inconclusive` cannot publish it

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/clients/test_custom_gate.py::test_one_heavy_row_makes_the_gate_inconclusive`

One of 30,000 validation rows had half of the weight. The result was `fail`, with a message that blamed the labels.

The custom gate took its margin from the unweighted row count, and had no third result.

**Fix:** [one gate](../one-gate.md) for all models.

**Cost:** a custom job with such weights that passed by chance is now `inconclusive`, as a built-in one is.
