# A `BatchNorm` without parameters outside `Dense` loses its running statistics

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_network_state.py::test_new_running_statistics_outside_dense_are_refused`

The loss was 0.0000 in training and 0.2375 after `attach_model`. `train_unit` checked only parameters.

**Fix:** it raises `ValueError` if a unit changes a `running_mean` outside `Dense` from its initial zeros. Refusing every changed buffer was rejected:
programs for 0.3.0 keep pretrained modules outside, as the manual says.

**Cost:** each unit reads the running means outside `Dense`.
