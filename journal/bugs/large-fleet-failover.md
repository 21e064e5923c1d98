# A failover of 800 workers can miss the 10 s for a reassignment

- **Status:** open
- **Severity:** 2
- **Area:** Servers
- **Found by:** an earlier benchmark on 800 machines
- **Test:** `tests/cluster/test_server_saturation.py::test_failover_of_a_large_fleet_evicts_no_healthy_server_and_reassigns_in_time`
- **Known issue:** With 800 workers at full load, losing the active coordinator's machine can delay a reassignment to about 11 s and evict healthy servers, and a server with heavy packet loss can keep its replicas for a minute.

On 800 machines, losing the active coordinator's machine under full load evicted healthy servers, and a reassignment
took 10.7 s.

It was tried once on one machine: 800 workers with units of 4 s, 24 servers and three coordinators on 4 cores, at a load
average of 74, with each server's writes limited to 0.6 MB/s. The active coordinator, its etcd member and one server
were stopped. No healthy server was evicted or lost, and there was one failover. `max_reassignment_seconds` was 10.3,
with one backup attempt and no lost worker. With 16 workers and 4 servers it was 0. The cause of the 10.3 s was not
found, and no fix was tried. The test runs only if `SPOTPS_LARGE_FLEET` is set, and passed in its one run.

Not tried: saturated links, TLS handshakes in a failover during a job's first seconds, and the server with 30% packet
loss that was once evicted only after 52 s ([degraded-fleet](../degraded-fleet.md)).

**Cost:** none, as nothing has changed.
