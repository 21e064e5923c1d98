# A failover of 800 workers can miss the 10 s for a reassignment

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** an earlier benchmark on 800 machines
- **Test:** `tests/cluster/servers/test_server_saturation.py::test_failover_of_a_large_fleet_evicts_no_healthy_server_and_reassigns_in_time`
- **Known issue:** With 800 workers, a coordinator that lacks CPU time is replaced or resigns, and each such failover repeats the attempts in flight.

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

Two causes are fixed, and neither needs a failover: [checkpoints evicted healthy servers](checkpoints-evict-healthy-servers.md), and
[repeated stages were written again](repeated-stage-written-again.md). The test's scenario, with checkpoints every 60 s or 20 s, on 4 cores:

| Code | Slowest reassignment of each run |
|---|---|
| Before both fixes | 11.1 and 10.7 s |
| With half of the second fix, and a compiler on the same cores for part of the time | 15.7 and 6.3 s; the second had one of 10.4 s after the test's last `status` |
| With both | 1.6, 2.9 and 7.5 s |

None of these runs evicted a server. With both fixes, the minimum clock still stood for 14 to 18 s; a clock takes at least 8 s.

In the run with 15.7 s, the stopped server was declared lost only after 28 s, because each new coordinator restarted its timeout. A server's silence and score [are now logged](../server-scores.md), and
a server whose bytes progress is not evicted. With 800 simulated workers and 24 saturated servers, commits resume 1.6 s after the loss of the active coordinator's machine, and no healthy server is evicted.
The test above was not run again, and neither were the 800 machines.

With real processes, 100 workers with units of 0.25 s and 8 servers with disks of 1.5 MB/s committed about 185 of a possible 400 units a second. In two runs, stopping the active
coordinator's machine stopped commits for 1.9 s, with one failover and no healthy server evicted. They had four cores under `chrt -r 1`, which 800 workers would not fit.

On 200 machines with 800 real workers and 24 saturated servers, cutting off the active coordinator's own machine stopped commits for 2.1 s, and evicted no server (one run at `feab5919`).
Seventeen seconds after its link returned, and just after those workers were killed, the new coordinator resigned because "servers or workers cannot reach" it. The cause was not traced.

Still open: a coordinator that lacks CPU time is replaced or resigns, so each of the last five runs had one to three failovers beyond the injected one. The eviction after 52 s was not reproduced.
The simulated packet loss of `DegradedMachineTest` left at least 93% of the rate with 28 other seeds. With five workers, as in that run, seven seeds evicted the server within 4 s.

**Cost:** see the two fixes.
