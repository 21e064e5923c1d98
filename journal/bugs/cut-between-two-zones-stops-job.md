# A cut between the two zones with workers stopped the job

- **Status:** fixed
- **Severity:** 1
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/simulation/degraded_machine_test.cc::ACutBetweenTwoZonesKeepsTheOneWithMoreWorkers`

The link between two of three zones failed, and the active coordinator in the third reached everything. Nothing committed for the 40 s of the cut, and all six servers stayed `live`.

Each zone's workers blamed the other's servers, so four of six machines had equal scores, and none exceeded the median. The coordinator summed the reports for each server, which lost who reaches whom.
It now [keeps the largest set that can commit](../network-partitions.md). With real processes, the longest time without a commit was 3.4 s.

The first version also evicted the servers that it had chosen to keep, in 3 of 10 simulated seeds and in a one-way cut of real processes. Their scores had grown during the cut, and exceeded the median as soon as
the other zone's were reset. The scores now stay 0 while a partition is unresolved.

**Cost:** the workers of the evicted zone are idle until the cut ends.
