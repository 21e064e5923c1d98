# `train` on remote input does not handle SIGINT and SIGTERM

- **Status:** open
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the fixes to the input
- **Test:** `tests/cluster/object_store/test_remote_input_signals.py::test_train_on_remote_input_reports_its_interruption` (expected to fail)
- **Known issue:** With remote input, SIGINT or SIGTERM terminates `train` without its usual message and exit status; the same command still resumes the job.

The signal terminated the process during training, as in 0.3.0. Its supervisor had exited 2 s later, and the job resumed.

The cause is known only from the code: `local_cluster.cc` blocks the signals in the calling thread, but planning has already started the object store's threads, which take the default action.

No fix was tried. Those threads could start with both signals blocked.

**Cost:** none.
