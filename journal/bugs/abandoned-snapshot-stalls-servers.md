# A snapshot to a slow `--output` stopped all commits

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_snapshot_resources.py::test_hung_upload_holds_neither_the_files_of_its_job_nor_the_next_job`

With 2 s for each call on the mount, an abandoned snapshot stopped all servers for up to 28 s, and they were declared lost.

**Cause:** the last reference to an aborted upload was dropped on the event loop, which then closed and deleted its files.

**Fix:** every abort, by the snapshot's end, a stall, a silent submitter or the job's end, has a background task discard the files, after any write that is still running. That takes a second thread while the write hangs.
