# A warm start of mf underfits ratings on a new scale

- **Status:** open
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of the fixes to jobs, input and models
- **Test:** `tests/cluster/test_rating_scale_change.py::test_warm_start_adapts_to_new_rating_scale`
- **Known issue:** If the scale of the ratings changes 20-fold, a warm start of `mf` is worse than a job without `--init-model`.

With 30,000 ratings that are 20 times those of `--init-model`, the published model has a held-out RMSE of 13.65. A cold job has
10.67, and the warm start of release 0.3.0 has 10.75. With a factor of 0.05 the warm start is 6% worse than the cold job, and with
a factor of 2 it is better.

The likely cause, from the code: `search_hyperparameters` keeps the model's rates for real labels, in the units of the raw labels,
and no trial can override them. It could search them if the labels' scale differs clearly from the model's.

**Cost:** none.
