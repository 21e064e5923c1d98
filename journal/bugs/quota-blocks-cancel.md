# A full etcd quota stops commits, and `spotps cancel` cannot free it

- **Status:** fixed
- **Severity:** 2
- **Area:** Commit log
- **Found by:** the tester of the coordinators
- **Test:** `tests/simulation/log_size_test.cc::JobPausesBeforeItFillsTheQuotaAndIsCancelled`

The history of 700 million units filled etcd's 2 GiB. The job stayed `running`, and etcd refused the cancellation too.

The tail now counts the history's bytes, and the job pauses with a reason when they and the batches reach 1.5 GiB, so
that `cancel` still fits. That also covers a log that grows while a shard is under-replicated. The history now takes its
bytes for each attempt instead of each unit. So whether a job fits depends on the length of its runs, which is unknown
at its submission, and only a job that [cannot fit](job-beyond-etcd-limits-is-accepted.md) is refused
then. The coordinators' own members have a quota of 2.5 GiB, so that a log which an earlier release filled can be
imported and cancelled; that was not run.

Other users of an existing etcd can still fill its quota.

**Cost:** a job whose log would have reached between 1.5 and 2 GiB now pauses.
