# `train` pauses for ever without its commit log and without a snapshot

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_restore.py::test_train_without_its_log_and_without_a_snapshot_starts_again`

After the loss of every coordinator's directory, each repetition exited with 4 and recommended `--restore`.

**Cause:** The job was submitted to a new log, beside the servers' files of the old one.

**Fix:** The job's own command deletes those files, warns, and runs the recorded job from the beginning.

**Cost:** A backup of the coordinators' directories must be put back before that command.
