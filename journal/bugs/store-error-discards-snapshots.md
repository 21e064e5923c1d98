# One refused listing makes a restore train from the beginning

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_unrequested_restore.py::test_refused_listing_starts_no_job`

After one 403 for the listing of `snapshots/`, a new cluster trained from unit 0, and the publication deleted two intact snapshots.

**Cause:** A 403, and any error of `stat` for a local directory, counted as no snapshots. A later format counted as corruption.

**Fix:** The listing gets three attempts, and then ends the command. So does a later format. A resume, which needs no snapshot, still goes on. If the
listed snapshots have been removed meanwhile, they are listed again.

**Cost:** A submitter that may not list `snapshots/` needs `--snapshot-interval-seconds 0`, and waits 2 s.
