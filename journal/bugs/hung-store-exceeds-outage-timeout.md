# `submit` waits far beyond `--outage-timeout-seconds` for a hung store

- **Status:** open
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_publication.py::test_submitter_waits_for_a_hung_store_only_for_its_outage_timeout`, `test_submitter_spends_one_outage_timeout_on_consecutive_requests`
- **Known issue:** `--outage-timeout-seconds` applies to each request to a store, and is checked only between its attempts. With 5 s, `submit` can take 60 s to give up on a hung store.

A store accepted requests and never answered. With a timeout of 5 s, `submit` exited after 25 s if a read hung, and after 60 s if the write probe did, as in
0.3.0. The job was kept. An attempt's stall timeout, 10 s at first and then doubled, does not depend on the request's remaining time. A request whose failure is
tolerated, such as the probe's DELETE, also spends a whole timeout before the next request begins its own.

**Tried:** ec6e0c8 limited each stall to the remaining time, and the two cases took 6 s and 16 s. But a store that answered after 4 s then failed a command
with a timeout of 5 s, because abandoned attempts had used up its time. That is worse than a late exit, so it was undone. A deadline shared by all requests
to a host was not tried.

**Cost:** none.
