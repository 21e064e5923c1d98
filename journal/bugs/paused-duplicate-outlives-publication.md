# A restored job stays paused after its predecessor's publication

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the [review of restores](../review-of-restores-0.6.0.md)
- **Test:** `tests/cluster/snapshots/test_replaced_job.py::test_repeated_command_ends_a_restored_job_whose_predecessor_has_published`

`--restore` replaced a job whose submitter was writing `model.json`. That publication removed the snapshot, so the new job paused, with the advice to
repeat the command. The repetition exited with 0 and left the job paused, which holds up the queue.

**Cause:** A command that finds its model cancelled a duplicate job only if that was sealed.

**Fix:** It also cancels a paused one.

**Cost:** None.
