# In C++, `set_predictions` sets no loss after `set_metrics` without one

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/clients/test_cpp_validation.py::test_predictions_give_the_loss_if_the_metrics_have_none`

The model was rejected after its training, because "no validation unit has reported a loss". `set_metrics` without a loss after `set_predictions` had the same effect, in Python too.

`set_predictions` decided at once whether the unit had a loss, and took an unset `has_loss` for one.

**Fix:** the push decides, so the order of the calls does not matter.

**Cost:** none.
