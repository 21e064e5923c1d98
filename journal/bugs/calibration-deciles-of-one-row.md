# With tied predictions, calibration deciles have one or two rows

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of the built-in models
- **Test:** `tests/cluster/models/test_validation_figures.py::test_tied_predictions_give_fewer_calibration_groups`

With 60% of the predictions tied, five deciles had one or two rows. The next boundary followed from the number
of groups, so each bin after a heavy one closed a group.

It now follows from the cumulative weight, and each group has at least a twentieth of the weight. There may be
fewer than ten.

**Cost:** none.
