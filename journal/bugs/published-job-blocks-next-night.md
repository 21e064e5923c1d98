# A job whose model is published holds the cluster

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the fixes to servers
- **Test:** `tests/cluster/jobs/test_published_jobs_end.py::test_submitter_ends_its_job_after_an_outage_within_its_timeout`, `test_repeated_command_ends_a_published_job_that_a_restore_has_revived`

The coordinators were down for 35 s just after the publication. `submit` warned after 30 s and exited with 0, and the next night's command exited with 6.
After a restore of etcd to a time when a published job still ran, even repeating its command did not end it.

**Fix:** the request that ends a job waits for `--outage-timeout-seconds`, like all others. After a longer outage, repeating the command ends the job, now in any phase.

**Cost:** `submit` exits later during such an outage.
