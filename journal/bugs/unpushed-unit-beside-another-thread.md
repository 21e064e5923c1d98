# A Python loop that never pushes is not failed while the process has another thread

- **Status:** open
- **Severity:** 3
- **Area:** Clients
- **Found by:** the review of the journal
- **Test:** `tests/cluster/test_worker_process.py::test_loop_that_never_pushes_fails_its_unit_beside_an_idle_thread`
- **Known issue:** A Python loop over `units()` that never pushes is not failed at once if the process has another thread; the job stalls until the coordinator's timeouts act.

With one sleeping thread in the process, the only worker's loop held its first unit for the whole 200 s of the run, without an
error. `units()` cannot tell a unit that the loop forgot from one that it has handed to another thread, so it leaves the decision
to the coordinator's timeouts.

No fix was made. Counting references to the unit, or ignoring daemon threads, would fail units that a thread pool is about to
push, and so pause correct jobs.

**Cost:** none.
