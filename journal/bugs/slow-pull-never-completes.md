# A large pull over a slow link is retried forever

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the core
- **Test:** `tests/cluster/servers/test_server_changes.py::test_large_pull_completes_over_slow_links`

A pull of 24 MB over 8 Mbit/s had received 138 MB after 140 s, and had not returned. A request's timeout assumed at least 1.25 MB/s, and only a complete
frame counted as a sign of life, so each reply was discarded while it arrived. 0.3.0 has this too.

A retry no longer expires, and a connection is not replaced, while that connection advances within a frame. The first attempt still expires, so that a pull can
find a faster replica.

That alone passed at 20 Mbit/s, but failed 4 of 4 runs at 8, and a longer allowance for TCP's backoff did not help: once the other replies were complete, the worker
reported the last server as late, and its connection was replaced. A worker whose transfers with all servers are slow now reports none whose transfer advances. 6 of 6 runs then
took 49 to 56 s. The project's test covers only the first rule. [A slow push](slow-push-evicts-server-and-restarts.md) can still be repeated.

**Cost:** such a request is still transferred twice.
