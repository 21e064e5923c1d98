# A night with heavy-tailed row weights degrades a warm-started model

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the tester of the fixes for row weights
- **Test:** `tests/cluster/models/test_row_weights.py::test_heavy_tailed_weights_do_not_degrade_the_initial_model`

[The ratio that rescales inherited accumulators](weight-scale-jumps-between-nights.md) was a geometric mean over groups of 512 rows. Most groups had no heavy row, so
those rows still dwarfed the accumulators and each took a full step. No release had this bug.

**Fix:** the ratio is the median over at least three groups of about 4,096 rows. Unweighted held-out log-loss after a second night of 30,000 rows, three seeds. The first night, of weight 1, gave 0.368 to 0.369.

| Second night's weights | Before | Geometric mean over 4,096 rows, without the highest group | Median |
|---|---|---|---|
| Pareto(0.7) | 0.369 to 0.387 | 0.368 to 0.371 | 0.368 to 0.370 |
| 1000 in 0.1% of the rows | 0.374 to 0.387 | 0.368 to 0.371 | 0.368 to 0.371 |
| 1e6 in 3 rows | 0.370 to 0.373 | 0.377 to 0.387 | 0.369 to 0.371 |
| 1e6 in 8 rows | 0.370 to 0.407 | 0.371 to 0.382 | 0.368 to 0.369 |

**Tried:** the whole sample's ratio, for warm starts only. A second heavy-tailed night was then almost ignored, and up to 2.8% worse.

**Cost:** of 60 pairs of nights with 5,000 or 30,000 rows, the worst is 0.6% worse than before. As in 0.3.0, a night whose weight is in a few rows changes the model little.
