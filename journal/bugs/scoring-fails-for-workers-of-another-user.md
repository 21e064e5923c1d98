# Workers of another user cannot write predictions

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/jobs/test_fleet_prediction.py::test_whoever_may_write_to_the_output_may_write_parts`

`_prediction-parts/` had the mode of the command's umask. It now gets that of `--output`. **Cost:** none.
