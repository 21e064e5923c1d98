# With a rare label, dcn predicts little more than half of the clicks

- **Status:** fixed
- **Severity:** 1
- **Area:** Built-in models
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/models/test_dcn_logs.py::test_rare_label_is_calibrated`

With 634 clicks in 1M rows, the published model predicted 0.57 of them.

Each of the 500 steps of the dense layers had about one click. Muon gives every direction of a step the same length. The likely mechanism is that the clicks span only a few directions, and all others lower the predictions.

A window, which is one step, now has at least 24 rows of the rarer label, and the figure is 0.96. The rows in flight are unchanged. With several labels, the most balanced one counts: a label with 220 to 400 positives beside
one with about 20,000 had 0.91 to 1.02 of them before this fix, and longer windows for the rare one cost it 2% of log-loss.

Predicted over the training rows' clicks, and the held-out log-loss over the constant's. Default network, linear labels, seeds 1 to 3:

| 500,000 rows with 294 to 387 clicks | Clicks | Log-loss |
|---|---|---|
| `lr` | 0.92; 1.01; 1.07 | 0.965; 0.983; 0.983 |
| Before | 0.51; 0.49; 0.38 | 1.016; 1.030; 1.028 |
| [An intercept](../additive-parameters.md#intercepts) alone | 0.58; 0.71; 0.58 | 1.035; 1.011; 1.017 |
| That with a dense rate of 0.2 | 0.84; 0.88; 0.85 | 0.990; 0.999; 0.995 |
| That with 0.05 | 0.98; 0.99; 0.99 | 0.999; 1.000; 1.000 |
| That with 8 clicks in a window, and the default rate | 1.00; 0.89; 0.88 | 0.974; 0.993; 0.987 |
| 16 | 0.97; 0.90; 0.93 | 0.978; 0.992; 0.988 |
| 32 | 1.03; 0.95; 0.95 | 0.977; 0.991; 0.987 |
| 64 | 1.08; 0.94; 1.00 | 0.979; 0.994; 0.991 |

An intercept that is slow enough for so few clicks cannot keep up with the layers, and a low rate learns nothing. On 100,000 rows with 1% clicks and 20,000 with 7%, 16 had the lowest log-loss, and 32 up to 0.4% more.
Custom networks with `muon` have no such windows.
