# A frozen embedding has initial values in training, and zeros in the model

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_network_state.py::test_frozen_embedding_stores_the_initial_values_of_admitted_keys`

The loss was 0.0000 in training and 0.258 after `attach_model`. A pull gives an absent key its initial values, but only an update stores them.

**Fix:** [the zeros that a frozen module pushes](frozen-embedding-expires.md) store the rows. `test_embedding_is_trained_only_while_it_requires_gradients`
required that such rows be absent, which was this bug; it now requires that exactly they keep their initial values.

**Cost:** the model has a row for each key that a frozen embedding read.
