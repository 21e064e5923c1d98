# The submitter's reads ignore `--outage-timeout-seconds`

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_publication.py::test_reads_of_the_submitter_follow_its_outage_timeout`

The shared read buffer copied the timeout before the command line was parsed. Its requests now take the process's current timeout,
for `submit` and `train`. A server still retries an upload for 25 s before the submitter takes over the shard and starts its own
timeout.

**Cost:** none.
