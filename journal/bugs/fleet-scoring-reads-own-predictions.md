# A repeated fleet scoring reads its own predictions

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/jobs/test_fleet_prediction.py::test_repeated_command_does_not_read_its_own_predictions`

With `--output` inside `--data`, the listing had `predictions.tsv`, so the repetition counted as another job. A scoring command now skips that file of its own `--output`, with the filter of training. **Cost:** none.
