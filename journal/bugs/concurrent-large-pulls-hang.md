# Several large non-blocking pulls, each within the limit, never complete

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/unit/client/request_limit_test.cc: RequestLimitTest.LargePullsTakeTurns`

None of 8 pulls of 225 MiB from one server had completed after 90 s. The server queued all replies, closed the connection at 1
GiB, and the worker sent all pulls again at once.

A worker now has at most 256 MiB of pulls in progress, or one pull, and the others wait in order. Several large pushes could fill
the worker's own queue in the same way, and have the same limit (`LargePushesTakeTurns`).

**Cost:** none below 256 MiB in flight. Every pull and push of `benchmarks/main_job` passes this comparison.
