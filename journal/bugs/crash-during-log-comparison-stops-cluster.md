# A coordinator that dies during the comparison of logs stops the two healthy ones

- **Status:** open
- **Severity:** 2
- **Area:** Commit log
- **Found by:** the tester of the core
- **Test:** `tests/cluster/test_unmounted_disks.py::test_two_coordinators_continue_if_the_third_dies_during_log_comparison`
- **Known issue:** After two coordinators have started on empty directories, one that returns with its earlier disk stops the other two to compare logs. If it dies then, they wait for it or for `spotps recover`. Release 0.3.0 continues.

Coordinator 0 returned with its earlier disk to a provisional branch without new work, and was killed after its peers logged
"stopping this member". No coordinator was active after 65 s: "all coordinators are required". It showed in 2 of 2 runs.
The cluster continues if the coordinator is killed after the comparison.

A log can be inspected only while all members are stopped, so `compare_before_joining` stops a healthy quorum. Its restart is an
ordinary seed selection, which needs the reports of all three coordinators.

This is a regression of 7197d4b5, [the fix for returning disks](two-emptied-disks-discard-commits.md). That commit stays, because the
earlier bug deleted acknowledged commits, and this one costs availability.

No fix was attempted, because it was found too late to test a change to recovery. Left to try: members that stopped only for a
comparison, and have neither withdrawn their logs nor accepted a seed, select a seed between themselves after a timeout. That must
exclude a concurrent seed of the third coordinator, which may only be partitioned.

**Cost:** none.
