# Each `worker --stay` joins a sealed job twice a second

- **Status:** fixed
- **Severity:** 3
- **Area:** Workers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/jobs/test_control_faults.py::test_staying_worker_does_not_rejoin_a_sealed_job`

A session ends at once in a sealed job, and the next one fetched the specification and connected to every server.

**Fix:** after a job's training, the worker asks for validation rows on one connection. It joins again if there are some, if another job has started, or after 30 s.
30 idle workers with 12 servers then opened 2 connections per second instead of 328.

**Cost:** for up to 30 s after a job, `status` does not count that worker.
