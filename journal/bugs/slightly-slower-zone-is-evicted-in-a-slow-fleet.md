# A slightly slower zone is evicted when the whole fleet slows down

- **Status:** open
- **Severity:** 2
- **Area:** Servers
- **Found by:** an independent test of the zones' scores, in the simulation
- **Test:** `tests/simulation/slow_zone_test.cc::SaturatedZonesTest.ASlightlySlowerZoneIsKeptWhenAllLinksSlowDownSeverely` (expected to fail)
- **Known issue:** If the links of all servers suddenly become several times slower, a zone that is only 1.3 to 1.5 times slower than the others can be evicted. The job then loses another quarter of its rate until that zone returns.

The links of six servers in three zones became 6 times slower, and those of one zone another 1.3 times. Five of six seeds evicted two servers, and ran at 15% to 16% of the normal rate for 30 s. The sixth evicted none, and ran at 21%.
[The review](../review-of-evictions-0.6.0.md#the-zones-scores) has other factors. It was not tried on real processes.

## Probable cause

Workers wait only for the slowest servers, so those are charged with the whole fall from the normal rate, although the others have no spare capacity. No fix was tried.
