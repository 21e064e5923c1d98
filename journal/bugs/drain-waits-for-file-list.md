# A worker that is fetching the job's file list ignores SIGTERM and spot notices for 120 s

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the deployment
- **Test:** `tests/cluster/workers/test_drain_during_start.py::test_worker_exits_on_sigterm_while_the_store_refuses_the_file_list`

While the store throttled it, a warned worker ran for 116 s and exited with 1. The read had no stop token, and was repeated by the
built-in worker and twice by Python. `Worker::connect` now reads the list once, until the worker drains or the job ends, and keeps
it for all later users.

**Cost:** a worker keeps the serialized list in memory.
