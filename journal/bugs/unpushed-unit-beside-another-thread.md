# A Python loop that never pushes is not failed while the process has another thread

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the review of the journal
- **Test:** `tests/cluster/clients/test_worker_process.py::test_loop_that_never_pushes_fails_its_unit_beside_an_idle_thread`

With one sleeping thread in the process, the only worker's loop held its first unit for the whole 200 s of the run, without an
error. `units()` could not tell a unit that the loop forgot from one that it had handed to another thread.

After 1 s it now fails a unit whose only references are variables of the loop's own stack that no closure or function can read.
Counting references alone would fail a unit that a thread reads through the loop's variable. A unit that any object holds, even the
tuple of `enumerate`, may still be pushed, and is left to the coordinator's timeouts.

**Cost:** in a loop at module level, one pass over the process's objects for each unit that only the loop's variable holds for 1 s.
