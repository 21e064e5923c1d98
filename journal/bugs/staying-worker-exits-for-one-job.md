# One job whose file list the workers cannot read ends every `worker --stay`

- **Status:** fixed
- **Severity:** 3
- **Area:** Workers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/jobs/test_control_faults.py::test_staying_worker_outlives_a_job_whose_file_list_it_may_not_read`

Only `kFailedPrecondition` counted as an error of the job. An unreadable file list now does too: the worker logs it once, and keeps trying. **Cost:** two requests to the store per second and worker.
