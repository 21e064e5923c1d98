# An export through the submitter does not end on a slow link

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the core
- **Test:** `tests/unit/server/shard_copy_service_test.cc`

The servers could not write `--output`, so 62 MB of rows had to pass through the submitter. At 10 Mbit/s, 250 MB had been
transferred after 200 s, without an end. The submitter copies 24 shards at once, so a chunk took 20 s. Its timeout doubles to
allow that, but a server dropped a snapshot 10 s after the last request, and the shard started again.

A sealed job's snapshots now last 120 s, twice the submitter's longest timeout. The same export then took 116 s and 139 MB; the
excess is presumably from the rounds before the timeout has grown. `slow-link-replication-collapses.md` has the case of a running
job.

**Cost:** an abandoned snapshot of a sealed job keeps its last chunk for 120 s. By calculation, a chunk still exceeds the
submitter's 60 s below about 3 Mbit/s.
