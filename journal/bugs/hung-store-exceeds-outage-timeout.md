# `submit` waits far beyond `--outage-timeout-seconds` for a hung store

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_publication.py::test_submitter_waits_for_a_hung_store_only_for_its_outage_timeout`, `test_submitter_spends_one_outage_timeout_on_consecutive_requests`, `test_submitter_waits_for_a_store_that_answers_within_its_outage_timeout`

A store accepted requests and never answered. With a timeout of 5 s, `submit` exited after 25 s if a read hung, and after 60 s if the write probe did.
An attempt's stall timeout, 10 s at first and then doubled, did not depend on the outage timeout. A request whose failure is
tolerated, such as the probe's DELETE, also spent a whole timeout before the next request began its own.

**Tried:** ec6e0c8 limited each stall to the remaining time. A store that answered after 4 s then failed a command with a timeout of 5 s, because
attempts that the client had abandoned as slow had used up its time. It was undone.

Limiting a stall to the whole timeout of every request failed too: a worker's reads have a timeout of 3 s, so a store that answered after 3.5 s paused the job.

**Fix:** in `submit` and `train` a stall is limited to the whole outage timeout, but at least 2 s. A store's reads and writes share a deadline: when a request
expires and no other has succeeded meanwhile, the requests of the next second fail without being sent. A later request tries again, since a background read
may expire hours before the export. Workers keep a timeout for each request, so that an outage does not fail many units at once.

**Cost:** a request still gets two attempts, so a hung store takes up to about three timeouts if those are under 10 s. A long timeout is exceeded by at most one stall of 60 s.
