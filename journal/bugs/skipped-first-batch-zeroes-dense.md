# If a program skips a first batch with a non-finite gradient, a large `Dense` layer starts from zeros

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/clients/test_dense_state.py::test_refused_gradient_buffers_nothing_in_any_module`; `tests/cluster/clients/test_torch_differential.py`

`Dense` buffered its 8-bit rows, and then raised on the exact ones, before it stored its initial values. The push created those rows as zeros. In any unit, the modules before the refused one kept their updates.

**Fix:** `train_unit` checks and records the writes of all modules, and buffers them only afterwards. If one is still refused, such as an assignment above the size limit, the unit fails.
A savepoint in the native batch was not built: it would copy the batch for each `train_unit` of a unit, and roll back other threads' updates.

**Cost:** one more pass over the gradients.
