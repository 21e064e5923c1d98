# A zone behind slow links left less than half of the rate that its loss leaves

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/simulation/degraded_machine_test.cc::LoadedZonesTest.AZoneBehindSlowLinksIsEvictedAsAWholeAndStaysAway`

On 24 machines, the eight servers of a zone with links of 200 Mbit/s were evicted 25 times in 30 s. Each had its own verdict, and returned after 4 s of punctual heartbeats, which any idle link delivers.
Most of the rate was lost to [that zone's workers](slow-link-workers-hold-the-fleet.md).

The zone is now [evicted as a whole](../eviction-trials.md), after 1.6 s. It returns after 16 s, and after 64 s from then on. Nine servers on one machine, with 180 units/s before the fault and 120 without the zone:

| Slow links | Units/s before | With the new evictions | And with the workers' fix |
|---|---|---|---|
| The zone's servers and workers | 44 | 48 | 106, 112 |
| Only its servers | | 169 | |

The measurement includes the zone's first return. It gave 92 units/s while each returning machine needed its own verdict; now one ends the return of the whole zone.
