# A replay stopped the deep night for 40 s, and nothing reported it

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/servers/test_replay_status.py::test_status_and_log_show_the_replay_of_all_servers`, and `tests/unit/server/replay_test.cc`

After a power loss of all servers, `status` blamed a worker, and the servers logged nothing.

**Cause:** reports had no field for a recovery. The replay alternated between one read and a few small sweeps, so it used little more than one core, and only a size of 12 GiB bounded it.

**Fix:** a report has the recovery's progress. `status` shows it while a shard has no other replica that serves, and the server logs it every 5 s. [The replay](../replay-time.md) uses all cores, and is bounded by a measured rate. That entry has the costs.
