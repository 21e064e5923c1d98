# Very large updates can abort a server

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** the [review of the servers](../review-of-servers-0.5.0.md)
- **Test:** `tests/cluster/servers/test_admission.py::test_very_large_first_updates_leave_the_servers_running`

A stage's payload and a pull's reply are allocated before admission. The limit on grants assumes 64 MiB for each attempt until the first stage,
and then the recent sizes. The test's four workers each send 100 MiB to servers with 450 MiB.

Moves can cause it too: when one of three servers gives up its replicas, the stages of the other two grow by half. With stages of 41 MiB and
a limit of 430 MiB, that aborted both in two runs, before the review's last change avoided the move.

**Fix:** [permits for large pushes](../admission.md#permits-for-large-pushes) replaced the limit on grants.
