# With `adam`, a layer that is unfrozen later takes steps several times as long as AdamW's

- **Status:** fixed
- **Severity:** 1
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/clients/test_torch_differential.py`; `tests/unit/table/window_optimizer_test.cc`: `AdamCountsTheStepsOfEachParameter`; `tests/cluster/clients/test_dense_state.py::test_version_3_model_loads_and_warm_starts_a_job`

After 1,000 frozen windows, a layer moved 4.5 times as far as with AdamW. A row had one pair of bias corrections for up to 8 matrices, so a late matrix had zero moments and corrections near 1.

**Fix:** from `rule_version` 3, each matrix has a step count for its weights and one for its bias. They replace the descriptor's `step_scale`, which only `muon` uses, so rows keep their size and
every model warm-starts. In a row of an earlier release, a parameter with a second moment takes the row's count, and any other starts from 0.

AdamW also steps a parameter whose gradient is zero, and a block of a large `torch.nn.Embedding` often has none. `Dense` therefore pushes 1e-30 in each such block, which changes no moment.

**Cost:** with `adam`, a unit pushes all rows of each parameter that has a `grad`. Unfinished jobs of earlier releases keep the old rule, so that they replay to the same bits.
