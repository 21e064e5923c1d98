# A program that skips refused batches publishes an untrained model if it changes a parameter

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** an independent comparison of PyTorch idioms with 0.5.0
- **Test:** `tests/cluster/clients/test_dense_state.py::test_state_that_cannot_be_stored_is_refused`

A layer ran `weight.data *= mask` in its forward pass, and the program caught `ValueError` to skip batches whose gradient is not finite. [The refusal of changed parameters](dense-discards-state-changes.md)
is a `ValueError` too, so 99 of 100 units were skipped, and the job published a loss of 2.3. With 0.5.0 it was 4e-14.

**Fix:** a changed parameter, or state without rows, also fails the unit, so its push raises.

**Cost:** such a layer, which 0.5.0 trained correctly, must compute with `weight * mask`. A unit cannot tell it from a change that has to be stored, such as a moving average.
