# A default mf warm start on sound rows makes the model worse

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of the built-in models
- **Test:** `tests/cluster/models/test_inherited_settings.py::test_small_nights_of_sound_ratings_do_not_degrade_the_model`

Two small nights of sound ratings raised the RMSE from 0.316 to 0.371. The search started from an empty model,
for which the night's rows need many epochs at a high rate, and a warm start inherited only the rates that a
command had given.

A warm start now keeps the rates and initial accumulators of the model's table. That alone passed the first
case, but on 600 users the RMSE still rose from 0.308 to 0.346. So the planner of `mf` also reads the model's
rows for its sample (`initial_rows.cc`), and the search chooses the epochs, the decay and the order from
there. An input with over twice the model's examples gets new rates. RMSEs of three nights, without
`--validation`:

| Nights | Before | Now |
|---|---|---|
| 60,000 ratings, then 6,000 | 0.310, 0.353, 0.387 | 0.310, 0.309, 0.308 |
| Three times the noise | 0.933, 0.932, 0.931 | 0.934, 0.933, 0.932 |
| Equal sizes | 0.337, 0.338, 0.334 | 0.338, 0.322, 0.313 |
| A fifth of the users are new | 0.509, 0.353, 0.345 | 0.509, 0.339, 0.322 |
| 3,000, 150,000 and 20,000 ratings | 0.968, 0.315, 0.377 | 0.968, 0.314, 0.313 |

`lr` and `fm` had the same mistake: see [the shuffled night](known-K9-shuffled-labels-published.md).

**Cost:** the submitter of an `mf` warm start reads `--init-model` once, one part at a time.
