# The buffer changes of a discarded first attempt become a Dense table's initial values

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/clients/test_dense_state.py::test_released_first_attempt_leaves_no_change_in_the_buffers`

After 5 saved units and one released attempt, `num_batches_tracked` was 6. Until it saw a header, each attempt assigned the
module's current buffers as initial values. `Dense` now keeps the buffers of its first attempt, and restores them for each later
one. Parameters do not change locally.

**Cost:** none.
