# An exited server without replicas pauses a healthy job at every resume

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the last fixes
- **Test:** `tests/cluster/coordinators/test_unmounted_disks.py::test_job_resumes_without_an_exited_server_that_has_no_replica`

After the loss of two coordinator disks, the remaining log had every commit, but not a later server. Since
[its checkpoints are verified](branch-overwrites-newer-checkpoints.md), that server reports a conflict and exits, and `resume_job`
repeated the pause for any lost server with that error. Every command advised to cancel the job. Release 0.3.0 continues.

If every shard has two synced replicas on live servers, a resume now pauses the job only once more. Its reason says that the job can
continue, and that absent coordinator disks must return first. The next resume succeeds.

Rejected: continuing at the first resume, which the expected failure required. A checkpoint records only a log position, so this server
cannot be told from one that has later commits. The usual repetition of the command after a power loss would discard those without a message.

**Cost:** the command exits with 4 once, and must be repeated.
