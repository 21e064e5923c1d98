# With heavy-tailed row weights, the default job is 4% to 9% worse than sequential AdaGrad

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of the built-in models
- **Test:** `tests/cluster/models/test_row_weights.py::test_a_few_heavy_rows_do_not_slow_the_others`

With inverse-propensity weights the log-loss was 0.4665, against 0.4449 for sequential AdaGrad. The few
largest weights set `weight_scale`, so a typical row's gradient was far below the initial accumulator.

`measure_weight_scale` now caps the highest tenth of the weights, separately for clicks and non-clicks, so
that a weight which a whole label shares still counts. Training uses the true weights. The log-loss is now
0.4463. The suite `weights` changes by 0.00% for `lr` and +0.07% for `fm`. The test has other seeds, and Pareto weights too. The scale of the values was already capped. A
normalized weight counts as at most 1e12, so that its square stays finite.

**Cost:** none.
