# `submit` waits silently in the export if a mounted `--output` hangs

- **Status:** partly fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the testers of the operator's tools and of the core
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_submitter_gives_up_on_an_output_whose_writes_hang`, `tests/cluster/jobs/test_command_identity.py::test_submitter_gives_up_on_a_frozen_output` (expected to fail)
- **Known issue:** If `--output` is frozen or on a hung FUSE mount, `submit` prints its error after `--outage-timeout-seconds`, but Linux ends the process only once the file system answers.

The export made blocking system calls on the command's thread, and printed nothing, as in release 0.3.0.

A watchdog now probes the output's file system until the job is submitted and during the export, with a read, and with a write and a sync. It warns when either
has blocked for 3 s [without other progress](slow-output-false-timeout.md), and `submit` exits with 1 after the timeout (`test_submitter_gives_up_on_a_hung_output`).
The job is kept. The training needs no output, so a hang that ends before the export does not end the command.

With a stopped `bindfs` or a frozen file system, the error is printed after the timeout, but the process does not end: a write to a frozen file system is
uninterruptible, and so is the flush that Linux sends FUSE for each open file of an exiting process. Only doing all local output in a child process would avoid
that. Running the whole command in a child is no substitute, since SIGSTOP would no longer suspend it. NFS was not tried.

**Cost:** up to five more system calls a second during the planning and the export, which set the directory's access time and sync it.
