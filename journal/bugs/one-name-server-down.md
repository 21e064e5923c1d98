# While one of two name servers is down, coordinators cannot start or rejoin

- **Status:** fixed
- **Severity:** 2
- **Area:** Commit log
- **Found by:** the tester of the deployment
- **Test:** `tests/cluster/coordinators/test_coordinator_health.py::test_coordinator_starts_and_is_ready_despite_its_name`

Each lookup took 5 s, each caller gave up after 2 s, and the late answer was discarded.

While a name's queries take over 200 ms, every process now uses its last answer at once, for up to a minute, and
refreshes it in the background. `ready` and `recover` ask only once, so they wait 15 s. etcd has its own limit for
connecting to a peer, so it runs with `RES_OPTIONS=timeout:1` unless that variable is set; only the original script
covers that part.

**Cost:** while lookups are slow, a changed address is noticed one query later.
