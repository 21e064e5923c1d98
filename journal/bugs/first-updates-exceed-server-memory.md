# The first updates of a job can exceed a server's memory

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** a review of [admission](../admission.md)
- **Test:** `tests/cluster/servers/test_admission.py::test_first_updates_of_many_workers_leave_the_servers_running`

A stage's payload is allocated when its frame arrives, before admission, and a server learns the size of stages from the first one.
The first updates of 32 workers aborted servers with 200 MiB.

Until its first stage, a server now assumes that an attempt takes 64 MiB, and the first shard map waits up to 1 s for the servers to report their memory.
First updates of more than that for each server can still exceed it, if enough workers send them at once.

**Cost:** until the first update arrives, a server with 32 GiB admits about 490 attempts.
