# With a long log, joining coordinators remove each other, and a restart stops commits for over a minute

- **Status:** fixed
- **Severity:** 2
- **Area:** Commit log
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/unit/etcd/key_transfer_test.cc`, `tests/cluster/coordinators/test_log_verification.py::test_learner_that_keeps_receiving_its_log_is_not_removed`

All coordinators restarted while the log had 85,000 batches. Commits stopped for 70 to 92 s on two loaded cores, and the two joining members removed each other three or four times.

etcd visits every key of a range, whatever the limit, and each page of 128 keys asked for all remaining keys. The time was quadratic. A learner's verification also counted against the 5 s after which the other joiner removes it.

- The range of a page is now the common prefix of the previous page's keys, and is widened by one byte whenever it is exhausted. For 100,000 batches, the unit test allows 30 visits of each key; unbounded ranges need 390.
- A joining member reports the bytes that its directory has received and that it has verified. Its own timeout and the other joiner's count only the time since that number last exceeded its highest value,
  so a member that fails and starts again is still removed.

One restart with 85,502 batches then stopped commits for 12 s, on four loaded cores. That is not the machine state of the earlier figure.

Rejected without a measurement: one request for all keys, because etcd builds the whole reply in memory.

**Cost:** while a member waits for another's join, it queries that coordinator at each poll. etcd reports no progress while it loads a received database; the timeout still doubles after each failed join for that case.
`spotps recover` still stops waiting after 60 s, although the recovery continues.
