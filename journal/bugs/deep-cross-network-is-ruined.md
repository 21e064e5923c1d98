# With 8 cross layers and heavy-tailed real inputs, a ruined model is published

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/models/test_dcn_logs.py::test_many_cross_layers_learn_heavy_tailed_columns`

On 20 correlated log-normal columns, `--cross-layers 8` gave a log-loss of 0.468 to 0.471, against 0.422 for `lr` and 0.470 for the constant.

The dense rate was tuned with three cross layers. Each layer multiplies the state by a function of the input, so the steps of all layers compound, most of all in rows with large inputs.

With `n` > 3 layers, the steps of both matrices of each are now `3 / n` times as long, and that input has 0.412 to 0.414. The default network is unchanged. The factor is stored with the rows, so a warm start of an older model keeps its steps.

| 100,000 rows; log-loss over the constant's | Seeds 1 to 3 |
|---|---|
| `lr` | 0.906; 0.922; 0.905 |
| 3 layers | 0.894; 0.915; 0.887 |
| 8 layers | 0.997; 0.939; 0.976 |
| 8 layers, with 3/8 of the steps of `U` | 0.895; 0.912; 0.958 |
| Of `U` and `V` | 0.888; 0.911; 0.876 |
| 1/20 of both | 0.894; 0.915; 0.887 |

The test clips the predictions to 1e-7, because its baseline `lr` predicts less for 68 held-out rows, and exactly 0 for a click among them. The baseline's loss would be infinite, and any model would pass.
With the clip it is 0.406, so the limit is 0.414, and 11 runs of `dcn` had 0.397 to 0.401.
