# A network that 0.3.0 saved with `torch.save` fails in `train_unit`

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_pickled_networks.py::test_unpickled_network_trains_like_the_original`

The error was `'Dense' object has no attribute '_job'`. Unpickling does not call `__init__`, which set the attributes that were added since.
Networks that 0.1.0 pickled lacked further attributes, also of `Embedding`.

**Fix:** every attribute that a release lacks has a default. A `Dense` without a job rebuilds its pickled layout in the first unit.

**Cost:** none.
