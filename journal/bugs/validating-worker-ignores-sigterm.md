# A worker that predicts a `dcn` job's validation rows ignores SIGTERM

- **Status:** fixed
- **Severity:** 3
- **Area:** Reassignment
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/models/test_worker_validation.py::test_sigterm_ends_the_predictions_of_a_worker`

The worker took chunk after chunk until the validation was done, so its service manager killed it.

**Cause:** the signal drained the training session, which had ended. The predictions had no stop token.

**Fix:** SIGTERM or a spot notice stops the predictions, and the worker exits: after 0.1 s in the original case. The coordinator reassigns the chunk when the connection closes.
A read of the chunk's rows that is in progress is not interrupted.
