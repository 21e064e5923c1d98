# A warm start hardly relearns a real column whose unit has changed

- **Status:** open
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** [a review of the value ranges and the gate](../review-of-models-0.5.0.md)
- **Test:** `tests/cluster/models/test_value_ranges.py::test_warm_start_survives_a_change_of_units`
- **Known issue:** A warm start hardly relearns a real column whose unit has changed; train a new model.

After a column shrank 100-fold, three nights reached a log-loss of 0.631, against 0.634 for 0.4.0 and 0.566 for a model that relearns it. A column that grows 100-fold ruins `lr`, which the gate rejects,
and leaves `fm` at 0.620 (0.4.0: 0.597). `dcn` follows the growth, but rejected a small night after the unit had changed back. A column that falls below 0.001 keeps its former scale, which stops its training.

**Tried:** resetting a column whose magnitude changed fourfold. A night with a narrow range or a sentinel value looks the same, and lost the column: 0.789 and 0.640 instead of 0.566.
