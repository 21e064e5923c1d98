# report.json lacks the highest calibration decile if row weights are fractions

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of the built-in models
- **Test:** `tests/unit/submit/quality_gate_test.cc` (`DecilesHaveEveryRowUnderFractionalWeights`)

In 3 of 10 reports the deciles had nine tenths of the rows. A group was written when the weights, summed by
bin, reached their total, summed by row, and rounding could keep them below it.

The last group now takes all remaining bins. `tests/cluster/models/test_validation_figures.py` compares the deciles
and the other validation figures with a computation from `predict`.

**Cost:** none.
