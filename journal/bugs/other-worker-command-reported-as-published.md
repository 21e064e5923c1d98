# `train` with another `--worker-command` says "already published"

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_other_worker_command_has_not_published_the_model`

The model's fingerprints covered the options of the job and of the run, but not those of the local cluster. Its new
`details-fingerprint` covers `--worker-command`. The cluster's other options do not affect the model. A resume may still change
the command; the model then records the last one.

**Cost:** an added key in `job_settings`.
