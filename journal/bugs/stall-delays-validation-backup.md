# After one stall of a worker, a revoked worker's validation chunk waits for twice that stall

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/unit/coordinator/validation_dispatcher_test.cc` (`StalledChunkDoesNotDelayLaterBackups`, `SlowChunksGetOneBackupAtATime`, `ReassignsTheChunkOfAClosedConnectionAtOnce`)

After a stall of 17 s, a healthy worker was idle for 25 to 30 s while a killed worker's chunk was not reassigned. No release has this bug.

**Cause:** a backup waited for twice the longest time of any chunk, and the dispatcher did not notice closed connections.

**Fix:** a closed connection releases its chunk at once. A backup waits for twice the median time, and after 5 s a chunk may have one in any case.
The latter kind is limited to one in 2 s, because backups add to the load if all chunks wait for a slow store. So if chunks take over 5 s and many machines vanish without closing
their connections, some chunks wait for twice the median.
