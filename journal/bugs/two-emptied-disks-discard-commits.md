# Two coordinator disks that return after a start without them lose their commits

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the core
- **Test:** `tests/cluster/coordinators/test_unmounted_disks.py`, `tests/unit/etcd/log_selection_test.cc`

One coordinator was down while 200 pushes were acknowledged. Everything stopped, and the other two started on empty
directories. The third's log, with about 100 of 300 pushes, became the seed. The servers paused the job, and `submit` said that its
committed work was kept. When the two disks returned, their longer logs counted as superseded and were deleted. No wrong model was
published. Release 0.3.0 also starts from the stale log.

Waiting for an operator was rejected. A current log beside two replaced machines must recover unattended, and its coordinator cannot
tell that it is stale. The earlier expected failure required that wait, and so contradicted
`test_two_empty_disks_do_not_bootstrap_a_second_cluster`. Its replacement checks a worker's acknowledgements against `commits.tsv`.

A recovery from one log beside an empty disk now starts a provisional branch, which records that log's position and work: its job,
committed unit count, and whether the job has ended. A coordinator that returns with an earlier disk has the logs compared before it
joins. If its log has more work, the branch's members withdraw their logs and restart within their processes, and the job continues with
every acknowledged commit. One of the two disks suffices. After a rollback `submit` says that the log may lack work, and what to do.

A branch is withdrawn only while nothing depends on it. Once it has created or ended a job or committed a unit, a withdrawal would
discard those acknowledgements. Once every shard has a checkpoint in it, the servers could not follow the other log. The returning
log is then kept as `retained-member-*` with a warning: see [the remainder](two-absent-disks-servers-accept-stale-log.md).
Later fixes extend the withdrawal to [logs without more commits](returning-disks-with-equal-work-lose-job.md), to
[new jobs](repeated-command-discards-returning-job.md) and to [branches with checkpoints](resynced-server-makes-branch-final.md).

**Cost:** the inspection of a log in a recovery also replays it. A disk that returns to an unused branch restarts etcd once. Retained
logs stay until an operator deletes them. Format: added fields in the seed record and on the membership port.

Release 0.5.0 [has no provisional branches](../minority-recovery.md), and the cluster waits instead.
