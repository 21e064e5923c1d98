# `train` on remote input does not handle SIGINT and SIGTERM

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the fixes to the input
- **Test:** `tests/cluster/object_store/test_remote_input_signals.py::test_train_on_remote_input_reports_its_interruption`

The signal terminated the process during training. `train` blocked both signals in its main thread and read them from a `signalfd`, but the planning had
already started the object store's threads, which took the default action.

**Fix:** a handler writes to an `eventfd`, on whichever thread it runs, and that requests the stop on the command's one token. Blocking the signals before the
planning was rejected: the planning does not check the token everywhere, so Ctrl-C would no longer end it at once.

**Cost:** none.
