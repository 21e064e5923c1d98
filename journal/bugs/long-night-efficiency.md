# The long night's efficiency fell from 0.979 to 0.921

- **Status:** not reproduced
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** a reading of the journal (K42, K22)
- **Test:** `tests/unit/scheduler/fleet_test.cc`: `LargeFleetFinishesWithoutRevokingAHealthyOrSlowWorker`

The night of 1,000 processes was not run again: it needs 30 minutes and more than the 4 cores at hand.
`scheduling_ablations default` simulates 800 workers with the production scheduler:

| Efficiency / longest reassignment | ff7886e | f81d6a9 |
|---|---|---|
| No faults | 0.992 / 0 s | 0.992 / 0 s |
| 20 at 30% speed, and a revocation every 75 s, a fifth of them silent | 0.992 / 0.9 s | 0.992 / 0.9 s |
| A silent revocation every 1.25 s | 0.992 / 0.9 s | 0.992 / 0.9 s |
| Log-normal unit times, sigma 1 | 0.347 / 7.2 s | 0.345 / 5.2 s |

In the test, 800 workers with 20 at 30% speed and 10 silent revocations commit each unit once, and exactly 10 are
revoked and reassigned. So slow and silent workers do not get healthy ones revoked. The simulation has neither the
night's server faults nor a saturated machine, so it does not explain the 0.921.

The other figures of K22 were not reproduced on real processes either:

- A worker whose heartbeats are lost for 3 s is revoked, and one that waits too long for servers is reassigned,
  although its process lives. From reading, that would explain both counters on lossy and saturated links.
- `useful_worker_count` is still checked only in the simulation (`UsefulWorkerCountIsRightWithinAFactorOfOneAndAHalf`).
- Counters are logged each second, so they can miss the last one before a failover, as `docs/monitoring.md` says.
