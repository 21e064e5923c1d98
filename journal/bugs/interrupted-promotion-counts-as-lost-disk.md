# A coordinator whose promotion was interrupted counts as a lost disk

- **Status:** open
- **Severity:** 3
- **Area:** Commit log
- **Found by:** `simulate --membership`, in one of 8,000 seeds
- **Test:** `tests/cluster/workers/test_simulation_seeds.py::test_interrupted_promotion_and_a_lost_machine_need_only_one_declaration` (expected to fail)
- **Known issue:** After an outage that interrupts a coordinator's rejoin, its log can count as corrupt. If another coordinator's machine is lost too, the cluster waits until `spotps recover` declares both lost. This has only been simulated.

In seed 7137, one machine is gone for good, and a series of restarts and power losses hits the other two. One of them has a directory that is marked as a voter's, but whose own log does not list it as one.
The model of etcd refuses such a directory, so the supervisor reports a corrupt log, although no fault has damaged that disk. One intact log is no majority, so the cluster waits and names the command.

Nothing is lost without that command. Whether the remaining log has every acknowledged write in this seed, and whether real etcd refuses that directory, was not examined. No fix has been tried.
