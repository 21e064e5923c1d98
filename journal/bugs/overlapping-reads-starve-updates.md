# Overlapping pulls keep a server from applying commits

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** an independent test of the fixes for 0.6.0
- **Test:** `tests/unit/server/shard_executor_test.cc::OnlyFewReadsBypassAWaitingUpdate`

In a job with an `adam` table, 16 workers each kept three pulls of 500,000 keys in flight on one shard, whose servers had 8 threads. Another worker's pull of 1,000 keys, which had to see its own push,
waited up to 7.3 s. No answer was wrong. No release has this bug: it came with [concurrent reads](../server-cpu-time.md#the-tail-of-a-pull).

**Cause:** glibc's `std::shared_mutex` admits readers while a writer waits, so the update ran only once no read overlapped another. Workers that pull once for each unit soon wait for that update themselves,
which ends the delay. Those that pull repeatedly do not.

**Fix:** `base::SharedMutex` admits 16 further readers while the writer waits. Later reads are handed to the writer's thread, as they are while it holds the lock.
Admitting none was not tried: every read would again wait for one preempted reader.

The slowest pull of 15 s, in three alternating runs on five shared, overloaded cores:

| Code | Seconds |
|---|---|
| Before concurrent reads | 1.3, 1.2, 1.3 |
| With them | 1.0, 3.9, 3.5 |
| With the fix | 1.1, 1.3, 1.3 |

**Cost:** while a reader is preempted and an update waits, the 17th read and later ones wait too. The effect on a deep job's tail was not measured.
