# A machine with moderate packet loss keeps its replicas and its active coordinator

- **Status:** partly fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** the tester of the core
- **Test:** `tests/simulation/degraded_machine_test.cc::ModeratePacketLossDoesNotHoldTheFleet` (expected to fail)
- **Known issue:** Packet loss of about 2% at the active coordinator's machine can lower the rate by a quarter without a failover. Stop that machine's processes.

The machine lost 10% of the packets that it sent for 60 s. Three runs kept 58%, 47% and 77% of the rate, and their controls 83%, 87% and 117%.
The simulation keeps 75%, 74% and 86% at a loss of 2%, 5% and 10%, and evicts the server only at 10%.

The first guess was that the server delays too few workers at once. But the cost is the coordinator's. With real processes, 8 workers and 10% loss for 30 s, a server alone kept 98% of the rate,
and the active coordinator alone 78%. Too few of its replies to the standbys were late for it to resign. Each real figure is one run on a loaded machine.

| Rule for a resignation | Simulation | Real processes, 10% loss |
|---|---|---|
| Pings are late for a fifth of the time, as before | 73% at a loss of 2% | 75% |
| About three overdue log writes in a row, and a late ping of each standby | 89% to 93% at 2%, in seven seeds | 77%, and no resignation. Removed: the simulated store loses whole requests, and TCP does not. |
| Late pings and a drop in the rate | Not built: with loss on all links, the coordinators would resign in turn. | |
| Each standby also pings the other, and both find the leader late much more often (chosen) | 92% to 96% at 5%, and 73% to 89% at 2%, in 13 seeds | Resigns after 13 s; 85% of the 30 s, and 95% of the last 15 s |

Still open: at 2%, the leader has about four delays in 10 s, and the rule needs five. Counting over 30 s, with a limit of 5.5 delays,
kept 85% in the test, which expects 88%, and was not kept. Ten pings a second take that long to show so few losses. A still lower limit would also act on the few delays of
an overloaded machine. More evidence exists in the kernel's retransmission counts of the workers' connections, which the transport and the simulation do not report; that was not tried.

The comparison also made [leaders on overloaded machines resign](overloaded-leaders-resign-in-turn.md).

**Cost:** one more connection and ten pings a second for each standby.
