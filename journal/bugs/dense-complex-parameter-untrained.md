# A complex parameter of a Dense module stays untrained, without a ValueError

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_dense_state.py::test_complex_parameter_is_refused_unless_it_is_frozen`

A parameter that is not floating-point was stored as a buffer, and its gradient dropped. `make_tables` and `train_unit` now raise
`ValueError` for a trainable one, and name `torch.view_as_complex` as the remedy. Frozen ones are stored as before.

**Cost:** none.
