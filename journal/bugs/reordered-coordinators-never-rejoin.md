# A coordinator that restarts with the same addresses in another order never rejoins

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the fixes to the commit log and the servers
- **Test:** `tests/cluster/coordinators/test_faults_after_maintenance.py::test_coordinator_rejoins_with_the_addresses_in_another_order`

- **Promise:** a dead coordinator may restart on any disk. The manual requires identical `--coordinators` only for the first start.
- **Trigger:** one coordinator restarts with the three addresses in reverse order.
- **Actual:** it logs "belongs to a cluster that has --coordinators A,B,C; expected C,B,A", and the cluster stays at two members.
- **Cause:** `check_coordinator_addresses`, added for [coordinator-joins-other-cluster](coordinator-joins-other-cluster.md), compares
  the lists as sequences.
- **Runs:** 2 of 2. **Controls:** the same order passes. Release 0.3.0 passes with the trigger, so this is a regression.

The identity now compares the addresses in any order. A recovery without a quorum still requires identical lists, as in
0.3.0. **Cost:** none.
