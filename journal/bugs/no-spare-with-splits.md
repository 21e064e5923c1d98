# A custom job with `--data` and long units has no idle spare

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of server health
- **Test:** `tests/unit/scheduler/faulty_workers_test.cc::SpareGivesUpTheRestOfItsSplit`

Five Python workers with two threads each ran units of 12 s. All were still busy in the third round, and a killed worker's units waited for the end of that round.
The spare's tests had input without splits, which is assigned one unit at a time.

**Cause:** the spare got no new split, but trained all that it held. And a worker with a late read could not become the spare, although reads that wait for a computing core are late on every worker.

**Fix:** the spare gives up all input except that of aborted attempts and backups. Late or moved reads neither disqualify it nor keep a lost unit from it.

**Cost:** the splits that it gives up are read again.
