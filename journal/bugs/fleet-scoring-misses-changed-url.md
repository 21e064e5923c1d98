# Fleet scoring does not notice that a URL without a version changes during the job

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/jobs/test_fleet_prediction.py::test_changed_url_without_a_version_publishes_nothing`

A file on a server without `ETag` and `Last-Modified` was replaced by one of the same size. `predict` exited with 0, with the predictions of the new rows
under the hash of the old ones. Unlike training, it did not check the input before it published.

**Fix:** it calls training's `check_recorded_files` once the job is sealed. A change cancels the job and removes its parts. A job that stayed sealed
would publish the new rows' predictions once the old file was restored.

**Limit:** a URL that changes and is changed back before the check goes unnoticed, as in training.

**Cost:** a request for each file or listing, and a second download of a URL without a version. A file that changes after it was scored now also costs the job.
