# A warm start of mf underfits ratings on a larger scale

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of the fixes to jobs, input and models
- **Test:** `tests/cluster/models/test_rating_scale_change.py::test_warm_start_adapts_to_new_rating_scale`

With 30,000 ratings that were 20 times those of `--init-model`, the published model had a held-out RMSE of 13.65. A cold job has
10.67, and the warm start of release 0.3.0 has 10.75.

`search_hyperparameters` kept the model's rates, which are in the units of the raw labels, and no trial could override them. It now
tries them beside the default rates, both from the model's rows, and searches the rates if the defaults' loss is 2% lower. A model
does not record its labels' scale, so the scales cannot be compared. `lr` and `fm` already replace rates that are far too low.

| Factor | Cold | Warm, 0.3.0 | Warm, before | Warm, now |
|---|---|---|---|---|
| 0.2 | 0.1068 | 0.1057 | 0.1071 | 0.1054 |
| 1 | 0.534 | 0.530 | 0.519 | 0.519 |
| 10 | 5.34 | 5.35 | 5.66 | 5.28 |
| 20 | 10.67 | 10.75 | 13.65 | 10.56 |
| 100 | 53.4 | 55.1 | 100.4, rejected | 52.8 |

[Far smaller ratings](mf-warm-start-on-far-smaller-ratings.md) are another bug.

**Cost:** two more trials, in parallel, in the plan of an `mf` warm start.
