# A hung server stops a job that continues if the server is killed

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the tester of the core
- **Test:** `tests/unit/coordinator/placement_test.cc::AnEvictionUsesTheRoomToGrowOnlyIfTheJobHasStopped`

Three servers with 3 GiB held 2,050 MiB of rows, and one's disk hung. It was evicted but kept 341 MiB, so nothing committed, as in 0.3.0. An eviction
filled the others to 85% of their capacity, and only a loss to 95%.

**Fix:** once nothing has committed for 1 s, an evicted server's replicas get the same room as lost ones. A server that is only slow keeps the rest.
With 5 s, the move took two steps, the receivers' measured capacity fell during the first, and three of five runs left the last replica behind.

**Cost:** in a job that commits less than once a second, the eviction of a slow server can fill the others to 95% too.
