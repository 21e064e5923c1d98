# A job that waits for its last server never starts if two others have just become silent

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** the tester of the fixes to the core
- **Test:** `tests/cluster/servers/test_server_changes.py::test_job_starts_without_servers_that_became_silent_while_it_waited`

A remaining case of [the first shard map](first-map-on-dead-servers.md), in 4 of 4 runs; 0.3.0 has it too. Both servers had reported since the job's creation, and two that
become silent together count as live for 5 s, so some empty shards got both replicas there.

`make_first_map` now waits for a suspected server as for a lost one: until it is heard again, or has been silent for 10 s. Two servers that
die within 0.5 s before the first map still count as live. That is the loss of two servers of a running job.

**Cost:** none.
