# A rescaled mf warm start reports the rescaled copy's loss as that of --init-model

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of the clients and models
- **Test:** `tests/cluster/models/test_rating_scale_change.py::test_warm_start_adapts_to_far_smaller_ratings`

A regression from [the rescaling](mf-warm-start-on-far-smaller-ratings.md). `validation_init_model_loss` was 0.54, where `predict` has an
RMSE of 58. The validation read the initial rows from the servers, which hold the rescaled ones. It now reads the model's files in that case.

**Cost:** such a job reads `--init-model` once more.
