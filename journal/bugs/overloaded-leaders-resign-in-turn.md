# On overloaded machines each active coordinator resigns in turn

- **Status:** fixed
- **Severity:** 3
- **Area:** Coordinators
- **Found by:** the tester of server health
- **Test:** `tests/simulation/degraded_machine_test.cc::ACoordinatorThatWaitsBrieflyForACpuKeepsItsTerm`

A cluster of six servers shared two cores with 24 busy loops for 40 s. Three runs had 2, 3 and 3 resignations, each of which left no active coordinator for 3 to 11 s. Two runs of 0.4.0 had none.

**Cause:** the standbys [compare the leader's replies with each other's](moderate-loss-never-evicted.md) to find packet loss. A leader has work, so it waits for a CPU more often than an idle standby does.

**Fix:** a reply says whether the leader has recently not run, and the comparison then starts again. A leader that is late for a fifth of the time still resigns, as in 0.4.0. Two runs of the same overload then had no resignation.
