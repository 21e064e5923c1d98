# A machine with moderate packet loss keeps its replicas and its active coordinator

- **Status:** open
- **Severity:** 3
- **Area:** Servers
- **Found by:** the tester of the core
- **Test:** `tests/simulation/degraded_machine_test.cc::ModeratePacketLossDoesNotHoldTheFleet`
- **Known issue:** Packet loss of 2% to 10% at the active coordinator's machine can lower the rate by up to half without a failover or an eviction. Stop that machine's processes.

The machine lost 10% of the packets that it sent for 60 s. Three runs kept 58%, 47% and 77% of the rate, and their controls 83%, 87% and 117%.
The simulation keeps 75%, 74% and 86% at a loss of 2%, 5% and 10%, and evicts the server only at 10%.

Probable cause: a server counts as delaying only while a fifth of the busy workers report it, and such a loss delays fewer at once.

No fix was tried. Lower thresholds could evict healthy servers [in a large fleet](large-fleet-failover.md), and could not be measured there.

**Cost:** none.
