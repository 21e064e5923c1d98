# A resume after a restore of etcd can wait forever instead of pausing again

- **Status:** fixed
- **Severity:** 2
- **Area:** Commit log
- **Found by:** CI, as an intermittent failure of `test_restore_of_an_ended_job_pauses_it_until_it_is_cancelled`
- **Test:** `tests/simulation/store_rollback_test.cc::ServerIsLostWithItsConflictWhenTheJobPauses`

A server whose files conflict with the log pauses the job and exits. A resume pauses the job again if a lost server's last error is
the reason of the pause. The status copied that error at the coordinator's tick, and only if the server had been live at the tick before.
A lost server that started, reported and exited within one tick kept its former error, so the repeated `submit` waited for
servers without a limit. A resume between the server's two reports did the same.

The report of a conflict now marks the server as lost, and the status takes a reported error from the monitor itself.

**Cost:** none.
