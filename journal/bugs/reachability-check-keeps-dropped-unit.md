# The reachability check keeps a unit alive after its thread has dropped it

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the client fixes
- **Test:** `tests/cluster/clients/test_worker_process.py::test_reachability_check_does_not_keep_the_object`

A regression from [unpushed-unit-beside-another-thread](unpushed-unit-beside-another-thread.md). A unit that a pool's task dropped was
never failed, and the job stalled. Before Python 3.13, reading `f_locals` leaves a copy of the variables on the frame. The check now
removes the units from that copy.

**Cost:** the copy keeps the values of the other variables until the next check, or until the function returns.
