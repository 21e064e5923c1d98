# An exited server without replicas pauses a healthy job at every resume

- **Status:** open
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the last fixes
- **Test:** `tests/cluster/test_unmounted_disks.py::test_job_resumes_without_an_exited_server_that_has_no_replica`
- **Known issue:** After two coordinators have lost their disks, a server without replicas that exits with "etcd was rolled back" pauses the job at every resume. Do not cancel it; start that server on an empty directory.

The remaining log had every commit, but not the later server. Since [its checkpoints are verified](branch-overwrites-newer-checkpoints.md), that server
reports a conflict, and `resume_job` repeats the pause for any lost server with that error. Release 0.3.0 continues.

No fix was tried. The pause could be repeated only for a holder of a replica.

**Cost:** none.
