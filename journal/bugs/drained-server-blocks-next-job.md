# A server that was drained in an earlier job does not stand in for a machine that is down

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** the tester of the fixes to the commit log and the servers
- **Test:** `tests/cluster/coordinators/test_faults_after_maintenance.py::test_job_starts_on_a_drained_server_while_one_machine_is_down`

- **Promise:** a job starts while one machine is down.
- **Trigger:** one of three servers is drained and keeps running. The job ends, another server dies, and the next job is submitted.
- **Actual:** after 45 s the job still says "waiting for servers on 2 different machines: 1 have a live one", with two running.
- **Cause:** since [next-job-uses-drained-servers](next-job-uses-drained-servers.md) was fixed, a drain outlives its job.
  `ReplicaManager::make_first_map` counted no draining server, although `plan_replacements` uses one as a last resort in a running job,
  and `plan_first_map` would take one as a partner.
- **Runs:** 2 of 2. **Controls:** it passes without the drain. Release 0.3.0 passes with the trigger, so this is a regression.

The job now starts whenever `plan_first_map` finds a map. That takes a drained server only as the last resort, and for at most one
replica of a shard, so stopping it loses nothing. A job whose live servers are all drained still waits. The other users of
`count_usable_machines` decide a drain or report a state, and rightly leave drained servers out.

**Cost:** none.
