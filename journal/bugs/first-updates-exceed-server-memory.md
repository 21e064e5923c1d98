# The first updates of a job can exceed a server's memory

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** a review of [admission](../admission.md)
- **Test:** `tests/cluster/servers/test_admission.py::test_first_updates_of_many_workers_leave_the_servers_running`

A stage's payload is allocated when its frame arrives, before admission, and a server learns the size of stages from the first one.
The first updates of 32 workers aborted servers with 200 MiB.

The first fix assumed 64 MiB for each attempt until the first stage. [Permits](../admission.md#permits-for-large-pushes) replaced that assumption.
The first shard map waits up to 1 s for the servers to report their memory.
