# Seven of 100,000 simulation seeds fail a check of liveness

- **Status:** open
- **Severity:** 2
- **Area:** Servers
- **Found by:** the simulation
- **Test:** `tests/cluster/test_simulation_seeds.py::test_simulated_jobs_finish_and_regain_their_replicas`
- **Known issue:** In 7 of 100,000 simulated fault schedules, the job does not finish or does not regain two equal replicas. The cause is unknown.

At c0ee4e6, the seeds 30528, 39894, 55439 and 66895 time out waiting for the seal. The seeds 6941, 14116 and 98305 end with "redundancy was not
restored, or a server did not register". Each fails again when it is replayed. After the timeout, the traces of 6941, 14116, 98305 also
report "P5: the replicas differ". Whether that only reflects the missing replica was not established.

Seeds 1 to 100,000 passed at e1e5226, but half of them have drawn further faults since, so not every failure need be a regression. The commits were
not bisected, no fix was tried, and real processes have not shown this.

**Cost:** none.
