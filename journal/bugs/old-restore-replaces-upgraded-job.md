# `train --restore` of 0.5.0 replaces an upgraded job

- **Status:** fixed
- **Severity:** 2
- **Area:** Upgrades
- **Found by:** a review of the code of 0.6.0
- **Test:** `tests/cluster/snapshots/test_restore.py::test_earlier_releases_cannot_parse_the_job_that_their_restore_would_replace`

With a real build of 0.5.0, `--restore` skipped the snapshot that 0.6.0 had written, deleted the nodes' data, and continued from its own older snapshot, with 19 of at least 43 committed units.
That path reads `cluster/job.pb` and not `layout.json`, which has the version.

**Fix:** `job.pb` starts with a header that is no valid protobuf, so 0.5.0 exits with "cannot parse" and changes nothing. **Cost:** that message does not name the upgrade.
