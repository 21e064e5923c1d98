# With `adam`, `weight_decay` skips a `Dense` module's embeddings and other vectors

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/clients/test_torch_differential.py`; `tests/unit/table/window_optimizer_test.cc`: `AdamDecaysEveryValueOfAParameterWithAGradient`

In 100 steps an embedding's norm went from 12.49 to 12.35, and with AdamW to 4.87. Vectors have a `decay_scale` of 0, and values without momentum did not decay. Both are meant for `muon`.

**Fix:** from `rule_version` 3, `adam` decays every value of a parameter that steps. Servers ignore the scale, so this also holds for the rows of earlier models. The manual now has `muon`'s exemptions.

**Cost:** with a `weight_decay` above its default of 0, norms' gains now decay too, as in AdamW.
