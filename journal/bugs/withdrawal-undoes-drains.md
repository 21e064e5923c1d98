# The withdrawal of a provisional branch undoes its drains

- **Status:** open
- **Severity:** 1
- **Area:** Commit log
- **Found by:** the fixer of the commit log, by reading, and the tester of the last fixes
- **Test:** `tests/cluster/test_unmounted_disks.py::test_servers_that_were_drained_in_a_withdrawn_branch_may_stay_stopped`, `test_job_needs_no_server_that_a_provisional_branch_has_drained`
- **Known issue:** If two coordinators start on empty directories, two servers are drained before the next commit, and the coordinators' disks then return, the job needs those servers' directories again. Keep them until a unit has committed.

[Any longer log outranks a branch without commits](returning-disks-with-equal-work-lose-job.md), and that log still names the drained servers as holders.
In one of three runs of the test, nothing committed without them. Release 0.3.0 withdraws nothing, so this is a cost of that fix, whose bug needed no drain.
The tester deleted two drained servers, and a later server then paused the branch: 4 of 24 shards had no intact copy in both runs.

No fix was tried. `drain-server` could be refused while the term has a `branch_origin`.

**Cost:** none.
