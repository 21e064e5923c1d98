# A compaction cancels a join's verification, so one damaged disk spreads and rolls the log back

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/coordinators/test_log_verification.py`, `tests/unit/etcd/key_transfer_test.cc`

A verification read all keys at one revision, and etcd's compaction, due every 2,000 writes, removed it. Three mistakes followed. The learner was promoted unverified, with its copy of the leader's damage.
The leader did not repeat its own verification. At the next restart the joiner's older directory stood in for the damaged one, so two old logs formed a majority. Over 200 acknowledged units were lost.

- A learner is promoted only after a complete verification, and a voter repeats its own until one completes.
- A verification continues at the newest revision after a compaction. Batches and history pages are immutable, so keys of several revisions form a valid log unless it was truncated meanwhile.
  A failure counts as damage if the keys had one revision, or if the next attempt fails with the same message.
- A corrupt directory hides all older ones. A `promotion` file, written before the promotion, marks a directory that may have voted although it has no `voter` file yet.
  If etcd refuses such a directory, it is corrupt, unless etcd's error is the one for a learner (`removed all voters`, in 3.4.23 and 3.5.16).

Rejected: starting again after each compaction, which never ends once a log takes longer to read than 2,000 writes; and suspending compactions during a join, which lets a dead learner fill etcd's quota.

**Cost:** one more synced file in each join. A coordinator with a damaged newest directory now counts as a lost disk, so a second lost disk makes the cluster wait.
