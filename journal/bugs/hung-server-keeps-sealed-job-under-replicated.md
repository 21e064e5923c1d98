# A server with a hung disk keeps a sealed job under-replicated

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** the tester of the core
- **Test:** `tests/cluster/servers/test_hung_server_eviction.py::test_hung_server_of_a_sealed_job_is_evicted`

Another server was lost, and the hung one received replicas that it could never sync. Only busy workers' reports led to an eviction.

**Fix:** while no worker is busy and a shard is under-replicated, a WAL or checkpoint write that has taken 10 s counts as such a report.
The first fix watched only the WAL, and failed in 2 of 8 runs and in the tester's script: an idle server need not write to its WAL.

**Cost:** protocol: an added field of a server's report.
