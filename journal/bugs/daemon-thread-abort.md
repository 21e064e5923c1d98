# A Python process aborts at its exit if a daemon thread is in a blocking call

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_worker_process.py::test_process_exits_while_daemon_threads_are_in_blocking_calls`

The process ended with "terminate called without an active exception". An exiting interpreter ends a thread that asks for the GIL
with `pthread_exit`, whose unwinding reached the destructor of pybind11's guard. All calls of the module, and the check for
signals, now take the GIL through one function, in which such a thread sleeps until the process ends.

**Cost:** none.
