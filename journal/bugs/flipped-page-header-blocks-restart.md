# One flipped bit in a page header of etcd's database blocks the restart of all coordinators

- **Status:** open
- **Severity:** 2
- **Area:** Commit log
- **Found by:** the [review of the commit log](../review-of-the-log-0.6.0.md)
- **Test:** none
- **Known issue:** If damage makes etcd hang on one coordinator's log, a restart of all coordinators waits with "has not inspected its etcd log". Restart the named coordinator with an empty directory.

Bit 27 of the overflow count of one bbolt page was set on one coordinator, and all three restarted. No coordinator was active after 150 s, although two logs were intact. The same happened before the fixes for 0.6.0. Nothing is lost.

The etcd that reads a copy of that log neither serves nor exits, and had up to 5 GB of memory after 37 s. `PosixHost::read_log` reports a timeout after 60 s, which proves no damage, so the inspection is repeated.
`select_latest_log` waits for every inspection.

No fix was tried. Counting a timeout as damage would also condemn a long intact log on a slow disk. Instead the coordinator could report its log as unreadable while it keeps trying,
and `check_unreadable_logs` would let the two readable logs continue, as it does for `needs_later_etcd`. Its join needs the same rule, because it compares that log first.
