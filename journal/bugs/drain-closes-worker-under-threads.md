# After a drain, one thread's `units()` closes the worker while another thread receives a unit

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_worker_process.py::test_drained_worker_stays_open_while_a_thread_receives_a_unit`

The first pull of a yielded unit raised `JobEnded`. `units()` closed the worker if all known units had ended, but a unit became
known only after calls that release the GIL. It now also requires that no thread is in `next_unit`. The list of units is copied
atomically, because iterating over it could race with another thread too.

**Cost:** none.
