# A job that waits for its last server never starts if two others have just become silent

- **Status:** open
- **Severity:** 3
- **Area:** Servers
- **Found by:** the tester of the fixes to the core
- **Test:** `tests/cluster/servers/test_server_changes.py::test_job_starts_without_servers_that_became_silent_while_it_waited`
- **Known issue:** If two servers become silent within 3 s before the last of `--servers` starts, the new job waits for them. Cancel it and submit it again.

A remaining case of [the first shard map](first-map-on-dead-servers.md), in 4 of 4 runs; 0.3.0 has it too. Both servers had reported since the job's creation, and two that
become silent together count as live for 5 s, so some empty shards got both replicas there.

`make_first_map` could also wait while a live server is suspected. That was not tried: it was found too late for a fix to be tested.

**Cost:** none.
