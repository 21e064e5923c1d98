# A repeated command starts a new job on a provisional branch, which discards the returning commits

- **Status:** open
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the core
- **Test:** `tests/cluster/test_unmounted_disks.py::test_repeated_command_does_not_discard_the_job_on_returning_disks`
- **Known issue:** If two coordinators start on empty directories and the third was down since before the job, a repeated `submit` starts a new job without a warning. The acknowledged units then run again, even if the two disks return. Restart the coordinators with their disks first.

Coordinator 2 was down since before the job, 26 pushes were acknowledged, and every process was killed. Coordinators 0 and 1 started on
empty directories. The same `submit` created a new job, although every server had the earlier job's files. The disks returned
before the new job's first commit, but their logs were only retained, and the 26 units ran again. It showed in 2 of 2 runs, and in
release 0.3.0. Without a `submit` before the disks return, the job continues with every commit.

The cause, from reading the code: `work_hash` includes the job ID, so `can_withdraw_branch` treats a
[provisional branch](two-emptied-disks-discard-commits.md) as final once it has created a job, even one without commits.

No fix was attempted, because it was found too late to test a change to recovery. Left to try: on a provisional branch, refuse a new job
while a server reports files of a job that the log lacks, until the disks return or an operator discards that job. Withdrawing
a branch whose new job has no commits would work only if the servers also kept the earlier job's files until then.

**Cost:** none.
