# An empty cell in a column that was always filled costs `dcn` half of its gain

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** an independent test
- **Test:** `tests/cluster/models/test_dcn_logs.py::test_empty_cell_costs_nothing_in_a_column_that_was_nearly_always_filled`, `tests/cluster/models/test_dcn_logs.py::test_rare_empty_cell_is_learnt_if_its_labels_differ`

A field without a key was zeros, which the network had never seen. [The fix for unseen values](date-column-ruins-next-day.md) covered only keys that are present.
An empty field has no parameter of its own, so some empty rows in training did not help much either:

| Empty cells of a constant column | Share of the gain on empty rows before; seeds 1 to 3 | Now |
|---|---|---|
| 0 of 30,000 | 0.43; 0.47; 0.45 | 1.00 |
| 60 of 30,000 | 0.45; 0.53; 0.61 | 1.00 |
| 1,000 of 30,000 | 0.92; 0.75; 0.89 | 1.00 |
| 300 of 300,000 | 0.38; 0.59; 0.42 | 1.00 |

The log-loss on filled rows changed by -0.15% to +0.35%, without a trend.

Each job now lists the categorical fields that its sample shows to be empty in at most 4,096 rows and 1/16 of the input. Where one is empty, training and scoring both use its default embedding.
A constant column would then lose the signal of its empty cells, so a field whose empty rows have another mean label is not listed. A job without empty cells trains as before.

| Alternative | Why not |
|---|---|
| The default embedding for every empty field | A flag that is either set or empty would have no effect. |
| Only in scoring | If the sample misses empty rows, the served model would differ from the trained one. |
| A count of empty rows in the dense table | The wire quantizes it with its neighbors, so it would not stay 0. |
| A key for "empty" | Every reader of a model's keys would have to add it. |

**Cost:** the sample is the one that finds groups, and is now read beside `lr`'s search instead of after it. A signal of rare empty cells in a constant column is lost if only interactions have it, or if it is too weak for the sample. [Three larger losses](filled-field-loses-its-empty-cells.md) were fixed later.
