# A server that is drained while it hangs gets replicas again in the next job

- **Status:** open
- **Severity:** 3
- **Area:** Servers
- **Found by:** an independent test
- **Test:** `tests/open_bugs/snapshots/hung-server-forgets-drain/repro.py` (expected to fail)
- **Known issue:** A server that was drained while it was paused or cut off gets replicas again in the next job, unless it has been stopped.

Between jobs, only the server itself and its session remember a drain, and a lost server has neither. No fix has been tried; `JobState::create_job` could carry the drained processes over.
