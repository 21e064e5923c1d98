# A pause just before the export rejects the model

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** a review of the code of 0.6.0
- **Test:** `tests/cluster/jobs/test_control_faults.py::test_pause_before_the_export_does_not_reject_the_model`

`write_results` fetched the status without checking its job or phase, and the gate takes any `failure_reason` for that of an early seal. A pause between two requests of the submitter therefore became a verdict on the model.

**Fix:** the status must be that of this job, and sealed. The command then exits with 4, and its repetition publishes. **Cost:** none.
