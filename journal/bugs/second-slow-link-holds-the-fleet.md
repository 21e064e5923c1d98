# Of two servers whose links slow down together, often only one is evicted

- **Status:** open
- **Severity:** 2
- **Area:** Servers
- **Found by:** [an independent review](../review-of-evictions-0.6.0.md), before the release of 0.6.0
- **Test:** `tests/open_bugs/fleet/second-slow-link-holds-the-fleet/repro.py`
- **Known issue:** If the links of two servers in different zones slow down together, one may keep its replicas and halve the rate for over 40 s. Drain it.

Two of six servers got links of 2 Mbit/s. One was evicted within 3 s. The other was evicted after 12 to 22 s in three of five runs, and not within 40 s in two, so that the job ran at 22 to 42 of 60 units/s.
A sixth run gave 17, and one slow link alone 56. Before eviction trials it ran at 26 to 30 in four runs, and at 53 in one. Up to 7 of 12 healthy workers were meanwhile reported as `slow`.

The cause is not confirmed. Copies raise the tolerance for lost progress, the normal rate may fall to the slow one meanwhile, and waits at the normal rate do not count until a trial has paid. No fix has been tried.
