# A server keeps the temporary copy of its name after a crash

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** `simulate`, in five of 100,000 seeds
- **Test:** `tests/cluster/servers/test_server_identity.py::test_start_deletes_the_temporary_files_of_a_crash`

All five seeds reported a file that outlived its job. It was `server-name.tmp`, and no file of a job.

**Cause:** a crash had interrupted the recording of the name, and the job ended before a later process repeated it. `ended-jobs` is written in the same way.

**Fix:** a server deletes both temporary files at its start. The simulation calls the same function, and its check is unchanged.
