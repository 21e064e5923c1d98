# Servers for which `drain-server` has returned receive both replicas of every shard

- **Status:** fixed
- **Severity:** 1
- **Area:** Servers
- **Found by:** the tester of the core
- **Test:** `tests/unit/coordinator/placement_test.cc::DrainedServersNeverReceiveBothReplicas`

Two of four servers were drained. The other two then crashed in turn, and both replicas of every shard moved to the
drained servers. Removing those, as `drain-server` had allowed, lost the job.

A drained server was the last resort for a lost replica even if the other replica was on a drained server too. It no
longer is: the shard waits for its lost server.

**Cost:** availability: the job waits while only drained servers run.
