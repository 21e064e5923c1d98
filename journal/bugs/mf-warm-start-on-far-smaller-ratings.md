# A warm start of mf on far smaller ratings is worse than a cold job

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of the fixes to jobs, input and models
- **Test:** `tests/cluster/models/test_rating_scale_change.py::test_warm_start_adapts_to_far_smaller_ratings`

With 30,000 ratings that are 0.05 times those of `--init-model`, the published model has a held-out RMSE of 0.0284, and a cold job
0.0267. With a factor of 0.01 they have 0.0078 and 0.0053. Release 0.3.0 has 0.0605 and 0.81, and rejects both models.

Always searching the rates was tried, and gave 0.0328 and 0.0078. The job had to unlearn rows that were far too large.
The planner now regresses the sampled labels on the model's predictions. If they are clearly correlated and over 8 times smaller, the
load multiplies the model by the slope, and the rates are searched.

**Cost:** an added field of `JobSpec`.
