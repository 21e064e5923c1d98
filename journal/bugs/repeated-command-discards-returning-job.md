# A repeated command starts a new job on a provisional branch, which discards the returning commits

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the core
- **Test:** `tests/cluster/coordinators/test_unmounted_disks.py::test_repeated_command_does_not_discard_the_job_on_returning_disks`

Coordinator 2 was down since before the job, 26 pushes were acknowledged, and every process was killed. Coordinators 0 and 1 started on
empty directories. The same `submit` created a new job, although every server had the earlier job's files. The disks returned
before the new job's first commit, but their logs were only retained, and the 26 units ran again. It showed in 2 of 2 runs, and in
release 0.3.0. Without a `submit` before the disks return, the job continues with every commit.

A [provisional branch](two-emptied-disks-discard-commits.md) was final once it had created a job, even one without commits. And only the
files of the log's own job could contradict that log.

A server's hello now lists the jobs in its directory. If the log lacks one, a job that the branch has created pauses before its first
commit, once; repeating the command resumes it. A job without commits, also a cancelled one, no longer keeps the branch from being
withdrawn for a log that has an unfinished job. A refusal was rejected: if the two disks are destroyed, it would need a new command to lift it.

**Cost:** after the loss of two disks with a whole job, the next command exits with 4 and must be repeated. Files of another cluster's job
have the same effect then. Protocol: an added field in `ServerHello`.

Release 0.5.0 [has no provisional branches](../minority-recovery.md), and the cluster waits instead.
