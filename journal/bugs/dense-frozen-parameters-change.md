# Frozen parameters of a Dense module change

- **Status:** fixed
- **Severity:** 1
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_dense_state.py::test_frozen_parameter_beside_a_trained_one_does_not_change`

A frozen weight beside a trained bias moved by up to 1.9 in a `muon` warm start, less with `adam`, and with `ftrl` and `l1` even
in a cold start. Weight and bias form one matrix, which stepped along the loaded momentum if any of its values had a gradient.
FTRL's proximal step shrank every initial value of an updated row.

The window optimizers now treat a matrix's bias and its other columns as two parameters: one whose gradient sum is zero keeps its
values and its momentum, as a whole matrix already did. That also covers a parameter that is frozen during a job. The sign of a
descriptor's `decay_scale` says whether the matrix has a bias. Rows of version 2 keep their descriptors, so there the last column
of each block of a layer counts as a bias. FTRL skips a value whose gradient is 0, for which its step is otherwise the identity.

**Cost:** none measured; the built-in models blend their updates, and use neither rule. An unfinished job of an earlier release
[keeps its rules](upgrade-replays-with-new-rules.md).
