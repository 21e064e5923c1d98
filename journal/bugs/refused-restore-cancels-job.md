# `--restore` cancels the job before it refuses the command

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/snapshots/test_replaced_job.py::test_refused_restore_leaves_the_job`

`submit --restore` with another `--validation` exited with 6, and left a fully trained job cancelled. `train --restore` deleted the nodes' data before
the same refusal.

**Cause:** The cancellation preceded the check of `--validation`, the uploads and the coordinator's checks.

**Fix:** `submit` sends one request, after all of those. `train` writes the job's files before it deletes the nodes' data
(`test_refused_restore_leaves_the_nodes_of_train`).

**Cost:** `train --restore` checks its files twice. If it is killed after the deletion, only the snapshots remain, and the same command continues from
them.
