# In a flapping cut, replicas move from one unreachable server to the next

- **Status:** open
- **Severity:** 3
- **Area:** Servers
- **Found by:** an independent test
- **Test:** `tests/open_bugs/fleet/unreachable-spare-gets-replicas/repro.py` (expected to fail)
- **Known issue:** While a cut of a zone comes and goes, replicas move between its unreachable servers, and each cut stops commits for up to 4 s.

From reading, workers never probe a server without replicas again after one reply, so `ReachabilityPolicy` takes it for reachable. No fix has been tried.
