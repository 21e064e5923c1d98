# A converted job of 0.1.0 with `--admission-count` and several epochs loses most features

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_upgrade.py::test_job_of_several_epochs_admits_the_keys_of_its_release`

The finished model lacked 49% to 98% of its features, and the command exited with 0. This was a regression from
[counting only the first epoch](admission-counts-every-epoch.md); no release has it.

The conversion plans a new job, and copies its `TrainingSettings`. Their `admission_unit_count` counted the new plan's few large units, so
only the first of the job's many small ones counted towards admission. The conversion now clears it, and the job counts every epoch, as its
release did. No other field of `TrainingSettings` is in units.

**Cost:** none.
