# Workers behind slow links hold all others at the staleness bound

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/unit/scheduler/shared_faults_test.cc::SlowLinksLeaveTheRateOfTheOtherWorkersAndRecover`

Twelve of 36 workers had links of a third of their traffic. The job committed 55 units/s, against 120 without those workers, and `status` showed none as `slow`.

**Cause:** a worker's speed was its compute time alone. Its waits for servers went into the fleet's mean, so no attempt seemed late. It could queue 18 pushes on its link,
and the backups that it needed exceeded their budget.

**Fix:** [a worker is as slow as its whole attempt](../slow-worker-links.md). The same script gives 116 units/s.

**Cost:** a slow link's worker overlaps no push with its next attempt. If the window has room for 1 s of waits in each attempt, such workers add less than before: 129 instead of 136 units/s in the simulation.

**Not changed:** a link counts as slow only if it doubles an attempt, and only beside the median commit. With `--staleness 0` the simulated rate can therefore stay below 80% of that without those workers; the linked entry has the figures.
