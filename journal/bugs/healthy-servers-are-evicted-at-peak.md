# A saturated fleet evicted servers for stalls that all of them had

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/unit/coordinator/share_controller_test.cc::ShareControllerTest.TheBottleneckIsNotEvictedForShortStopsThatItsPeersHaveToo`, `tests/unit/coordinator/share_controller_test.cc::ShareControllerTest.StallsThatAllServersHaveInTurnEvictNone`

The deep night evicted five servers without a fault. On one machine, one of nine just saturated servers, which all stop for 50 to 300 ms at random, was evicted after 102 s.

Stalls cancelled only if they coincided. Two delays of 300 ms within 4 s made the current bottleneck "intermittent", and a lone checkpoint counted as a hung disk.

A delay or a score now counts only beyond twice what the median machine has had in the last 5 to 10 s, and [a checkpoint is excused](../eviction-trials.md). The same job then ran for 130 s without an eviction.
The deep night was not repeated.

**Cost:** while most machines stall, a slow one is evicted up to 2 s later.
