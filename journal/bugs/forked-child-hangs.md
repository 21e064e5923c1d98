# A forked child aborts or hangs when it drops an object of its parent's Worker

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_worker_process.py::test_forked_child_drops_the_objects_of_its_parent`

A child that rebound the inherited loop variable aborted, and one that left the inherited `with` block hung. Destructors and
`finish` posted to and joined threads that a child does not have.

The runtime now records its process. In any other, the worker has no units, calls on it and on its units and handles return
`kAborted`, and nothing that owns a thread is destroyed. This is in the C++ library, so it holds for both languages. The SIGTERM
handler's state is reset for the child's own worker.

**Cost:** a `getpid` in each call of a unit, also in `benchmarks/main_job`.
