# A failover of 800 workers can miss the 10 s for a reassignment

- **Status:** open
- **Severity:** 2
- **Area:** Servers
- **Found by:** an earlier benchmark on 800 machines
- **Test:** `tests/cluster/test_server_saturation.py::test_failover_of_a_large_fleet_evicts_no_healthy_server_and_reassigns_in_time`
- **Known issue:** With 800 workers on saturated servers, healthy servers can be evicted, and losing the active coordinator's machine can delay a reassignment to about 11 s; a server with heavy packet loss once kept its replicas for 52 s.

On 800 machines, losing the active coordinator's machine under full load evicted healthy servers, and a reassignment
took 10.7 s. A server with 30% packet loss was once evicted only after 52 s ([degraded-fleet](../degraded-fleet.md)).

The test runs only if `SPOTPS_LARGE_FLEET` is set. It has 800 workers with units of 4 s, 24 servers and three coordinators, limits
each server's writes to 0.6 MB/s, and stops the active coordinator's machine. These runs each had 4 cores of a loaded machine:

| Case | Runs | Healthy servers evicted | Other results |
|---|---|---|---|
| The test, and its scenario by hand | 3 | 0, 0 and 2 | Once a reassignment of 10.3 s, with one backup attempt and no lost worker; the cause was not found. |
| 100 workers, 8 servers, TLS, and a failover 1 s into the job, on links of 1.5, 4 and 20 MB/s in total | 3 | 0 | At 20 MB/s the slowest reassignment took 3.2 s. |
| The same after 8 s, at 16 MB/s and with disks of 1.5 MB/s | 1 | 0 | 3.5 s |
| 30% packet loss at one of 6 or 12 machines, with 5 workers | 4 | 0 | The lossy server was evicted after 4 to 7 s. |
| A simulated failover with equal servers, saturated links or disks, and etcd writes of up to 0.5 s | 18 | 0 | |

The two evictions came in one update, 33 s after the failover and 70 s into the job, with "the job waits for it". That suggests the
first periodic checkpoints, and not the failover: at 60 s all servers write theirs, which takes seconds on such disks, and
`ShareController` charges the job's lost time to the last ones to finish. This is not verified, and no fix was tried. One would
charge no server while most machines have recently reported a `sync_stall_ms`. It would delay the eviction of a hung disk by that period.

**Cost:** none, as nothing has changed.
