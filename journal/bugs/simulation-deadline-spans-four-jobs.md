# The simulation's liveness timeout expires while jobs advance

- **Status:** open
- **Severity:** 3
- **Area:** Jobs
- **Found by:** `simulate`, in one of 100,000 seeds
- **Test:** none; its seeds are in `tests/cluster/workers/test_simulation_seeds.py`, but no longer reach it
- **Known issue:** A seed of the simulation can fail because four jobs that all advance share one timeout. The product is not affected.

Seed 79173 runs four jobs on one worker, and its faults stop during the first. The second and third take about 45 s each, and commits are steady until the end.
`kLivenessTimeout`, 180 s, covers all remaining jobs together, and expires in the last clock of the fourth.

In an experiment with 220 s, the seed passed. The timeout is unchanged.

Since the changes of 0.6.0, these runs differ and pass, although nothing has fixed the cause. The test needs new seeds or a scripted scenario.
