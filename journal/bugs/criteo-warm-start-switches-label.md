# A warm start of a Criteo model trains on `click` instead of its label

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/input/test_column_roles.py::test_criteo_warm_start_keeps_the_label_of_its_model`

With the columns `click` and `purchase` on both nights, the warm start of a model of `purchase` predicted 3.2 times the purchases.
The label was cleared, and restored only for a header with two customary names.

The fix of [warm-start-switches-label](warm-start-switches-label.md) removes both steps. **Cost:** none.
