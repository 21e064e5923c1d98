# Slow DNS on a job's only worker evicted a healthy server

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** the tester of the core
- **Test:** `tests/unit/client/worker_session_test.cc::WorkerSessionTest.ServerIsLateOnlyIfTheLookupOfItsNameTimesOut`

With lookups of 2.5 s, the worker reported the last server to which it connected as late, and one worker was a majority.
The lookup counted as the server's latency.

A worker now reports no server as late during the lookup of its name, or in the 0.5 s after it. That ends once it has waited
for 4 s, because the job must still get rid of a server whose name nobody can resolve.

**Cost:** such a server is evicted up to 4 s later. Lookups of over 4 s on most workers can still evict a healthy one.
