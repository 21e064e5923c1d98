# After 64 seeds that no peer has joined, intact logs count as diverged

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the review of the fixes to the commit log, by reading
- **Test:** `tests/unit/etcd/log_selection_test.cc::SeedsThatNoPeerHasJoinedDoNotMakeLogsDiverge`

Caused by [the lineage of seeds](disk-from-before-restore-outranks-log.md), and never released; not run on real processes.
A seed that restarts before any peer joins adds an entry each time. After 64, the lineage had lost the seed under which the
peers' logs were written, and all coordinators waited with "the etcd logs have diverged".

A full lineage now drops its oldest seed without writes, and the oldest of all only if there is none.

**Cost:** none.
