# The first updates of a job can exceed a server's memory

- **Status:** open
- **Severity:** 3
- **Area:** Servers
- **Found by:** a review of [admission](../admission.md)
- **Test:** `tests/cluster/servers/test_admission.py::test_first_updates_of_many_workers_leave_the_servers_running` (expected to fail)
- **Known issue:** A server learns the size of updates from the first one. If those that are granted before then together exceed its memory, it aborts.

A stage's payload is allocated when its frame arrives, before admission.
