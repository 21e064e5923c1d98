# `Dense` discards a buffer that starts as `None`, and in-place changes of parameters

- **Status:** fixed
- **Severity:** 1
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/clients/test_dense_state.py::test_state_that_cannot_be_stored_is_refused`

A moving average in a frozen parameter was published as 0 instead of 100, and one in a buffer that started as `None` was missing. The layout lists its names once, and a
unit compared only those buffers with their pulled values.

**Fix:** `train_unit` raises `ValueError` for a new parameter or persistent buffer, and for a changed parameter, also `table_rows`. A difference of up to four rounding errors
of the largest magnitude, or of 1, passes, because methods such as sharpness-aware minimization perturb the parameters and restore them.

Storing the change was not built. An assignment from a stale read would undo the committed steps of other units, and parameters span shards, so a reader could mix two changes.

**Cost:** a unit copies and compares its parameters. Programs with `max_norm` or a local `optimizer.step()` inside the block now raise.
A change between two units is still overwritten by the next pull, because it looks like `attach_model` or `load_state_dict`; the manual says so.
