# A second `submit` with another `--output` ends a job whose own submitter is exporting it

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_other_output_does_not_take_the_job_of_an_exporting_submitter`, `test_other_output_gets_the_job_only_after_its_submitter_has_died`, `test_other_output_leaves_the_job_to_its_returning_command`

A command with the job's input and training options may finish it with another `--output`, which is the remedy for a full or hung output. It was admitted even
while the job's own submitter ran. If it exported first, or rejected the model under stricter limits, the servers deleted the job, and the first command exited
with 1. Release 0.3.0 does the same. The coordinator did not know whether a submitter was attached.

**Fix:** a submitter renews a lease of 5 s until it exits. Commands with the same `--output` share it, and the job's own command preempts any holder. Any other
command needs the lease to resume, seal or end the job: it waits for the expiry, and gives up if the renewals continue. The lease is not logged; a new
coordinator assumes that it has just been renewed.

**Cost:** four small requests per second, and two new message types. A command with other paths waits up to 5 s after the submitter's loss or a failover. A
submitter whose output hangs must exit or be stopped first. One that is suspended or cut off for 5 s cannot be told from a dead one, and can still lose its job.
That breaks no promise: another `--output` must be able to finish the job of a dead submitter, and it gets the complete model. The suspended command exits with 1
("another command has ended job"), publishes nothing, and trains again if it is repeated (`test_suspended_submitter_reports_the_takeover_of_its_job`).
