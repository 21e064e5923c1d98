# A recovery fails if etcd 3.5 was installed under a running coordinator

- **Status:** fixed
- **Severity:** 2
- **Area:** Commit log
- **Found by:** the tester of the fixes to the commit log and the servers
- **Test:** `tests/cluster/coordinators/test_faults_after_maintenance.py::test_recovery_uses_the_version_of_the_installed_etcd`

- **Promise:** after the loss of two coordinators, the job continues once all three run.
- **Trigger:** the first machine's etcd executable is replaced by 3.5, as a package upgrade does. Before its coordinator is restarted, the other
  two coordinators restart together.
- **Actual:** the first coordinator creates a cluster of version 3.5. The others fail with "incompatible with current running cluster", one
  of them exited, and there was no quorum after 50 s.
- **Cause:** the fix of [mixed-etcd-recovery](mixed-etcd-recovery.md) reads `etcd_series` once, in `coordinator_command.cc`, but each member
  start runs the file that is installed then.
- **Runs:** 2 of 2. **Controls:** it passes if the first coordinator is restarted after the installation. Release 0.3.0 fails too, so this
  is no regression.

The supervisor now reads the version each time its member has stopped. An installation during that stop is noticed
only at the next one. **Cost:** one `etcd --version` for each start of a member, except under `train`.
