# `submit` waits far beyond `--outage-timeout-seconds` for a hung store

- **Status:** partly fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/test_publication.py::test_submitter_waits_for_a_hung_store_only_for_its_outage_timeout`, `test_submitter_spends_one_outage_timeout_on_consecutive_requests` (expected to fail)
- **Known issue:** `--outage-timeout-seconds` applies to each request to a store, so `submit` can take a few times as long to give up.

A store accepted requests and never answered. With a timeout of 5 s, `submit` exited after 25 s if a read hung, and after 60 s if the write probe did, as in
0.3.0. The job was kept. An attempt's stall timeout, 10 s at first and then doubled, did not depend on the request's remaining time.

**Fix:** the stall timeout is at most the outage timeout less the time for which the request has already stalled, and at least 3 s. The two cases take 6 s and 16 s.
The completion of a multipart upload keeps its minute, since a store may work that long.

The second case is still two timeouts: a request whose failure is tolerated, such as the probe's DELETE or the copy of `--validation`, spends one before the next
request begins its own. A deadline shared by all requests to a host was not tried. It would also cut short a worker's new reads during an outage.

**Cost:** with an outage timeout under 10 s, a store that is silent for longer than that, and for over 3 s on the retry, now fails the request.
