# A job submitted just after two servers went silent never starts

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** the tester of the core
- **Test:** `tests/cluster/servers/test_server_changes.py::test_job_starts_without_servers_that_have_just_become_silent`

Two of five servers lost power 1 s before `submit`. After 45 s the job still waited for 3 of 30 shards "that have no intact copy",
although they had never had a row. Release 0.3.0 waits too.

An idle session outlasts its server's last report by 2 s. The new job registered those sessions as live, and its first shard map gave
both replicas of some shards to the dead servers.

The first map now waits until each server has reported since the job's creation, or is lost.

**Cost:** a job on a standing cluster starts up to one heartbeat (0.1 s) later. If one of three servers became silent just before `submit`, a small job
takes 12 s instead of 2.7 s, since it now waits for that server as for any lost one.
