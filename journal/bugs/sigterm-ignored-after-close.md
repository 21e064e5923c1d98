# A process ignores SIGTERM for good after its Worker is closed

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_worker_process.py::test_close_returns_sigterm_to_the_program`

The loop variable kept the runtime alive, and only the runtime's destructor restored the signal's action. It also overwrote a
handler that the program had installed later.

The `Worker`'s destructor now stops watching for SIGTERM and spot notices, and restores the action only if it is still the
library's. As before, nothing is restored once a SIGTERM has drained the worker, so that a repeated signal does not kill a process
that is exiting.

**Cost:** none.
