# The next job puts replicas on servers that were drained

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the tester of the core
- **Test:** `tests/cluster/servers/test_server_changes.py::test_next_job_places_no_replica_on_a_drained_server`

Two of four servers were drained, and `drain-server` said of each that it "can be stopped". The job ended and the next one
started before they were stopped. It put both replicas of 4 of 24 shards on them, and waited for those shards once they were
stopped, in 3 of 3 runs. If they were stopped before the next job, it finished, in 2 of 2.

`draining` is a field of the job's shard map, which `JobState::create_job` resets, and the same processes register anew.

A drain now lasts as long as the server's process. The server and its session remember it, and its start in the next job
is logged as draining.

**Cost:** one field in `ServerHello` and one in the log record `ServerStarted`.
