# Repeating a published command ends the job of a submitter with another `--output`

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the fixes to jobs
- **Test:** `tests/cluster/jobs/test_published_jobs_end.py::test_repeated_command_leaves_a_revived_job_to_an_attached_submitter`, `test_repeated_command_leaves_a_sealed_job_to_an_exporting_submitter`

A restore of all disks revived a published job, and a command with another `--output` resumed it. Repeating the first command then
[cancelled the job](published-job-blocks-next-night.md), and the second exited with 5. Likewise, if a crash after the publication had left the job sealed,
the repetition ended it during the second command's export, which exited with 1. The cancellation ignored
[the lease](second-command-ends-attached-job.md), and the job's own command preempted it.

**Fix:** a command whose model is already published waits for the lease like any other. If a submitter keeps renewing it, the command warns, exits with 0,
and leaves the job to that submitter.

At first that wait used the whole outage timeout, so losing the coordinator during it delayed the exit. It now has the 5 s of the command's other optional requests.

**Cost:** a repetition that ends a job waits up to 5 s after a coordinator's start, or after the loss of a submitter with another `--output`.
