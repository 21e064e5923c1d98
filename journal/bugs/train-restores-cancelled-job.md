# `train` with a bucket restores a job that was cancelled after `--restore`

- **Status:** open
- **Severity:** 3
- **Area:** Jobs
- **Found by:** an independent test
- **Test:** `tests/open_bugs/snapshots/train-restores-cancelled-job/repro.py` (expected to fail)
- **Known issue:** With an `s3://` output, cancelling a job soon after `train --restore` leaves its snapshot, which the next command restores. Delete `snapshots/`.

This is a regression of [the atomic restore](../atomic-restore.md). `has_related_job` takes every predecessor that the log does not know for a job on another cluster, and `train --restore` deletes the log that knew it.
The model is not wrong, because the restore passes a new job's checks. Left to try: record in the specification the job whose nodes `train` has deleted.
