# Snapshots that keep failing do not change a job's health

- **Status:** open
- **Severity:** 3
- **Area:** Jobs
- **Found by:** a review of the code of 0.6.0
- **Test:** none
- **Known issue:** Snapshots that keep failing appear only in the submitter's log; the job's `health` does not become `degraded`.

The coordinator logs the start of a snapshot, but never hears its outcome. No fix has been tried. The submitter could send its last error with each `StatusRequest`, as it does `training_delay_ms`.
