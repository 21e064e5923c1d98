# `submit` waits silently in the export if a mounted `--output` hangs

- **Status:** partly fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the testers of the operator's tools and of the core
- **Test:** `tests/cluster/test_command_identity.py::test_submitter_gives_up_on_an_output_whose_writes_hang`
- **Known issue:** `submit` does not exit after `--outage-timeout-seconds` if `--output` is frozen or on a hung FUSE mount.

The export made blocking system calls on the command's thread, and printed nothing, as in release 0.3.0.

A watchdog now probes the output's file system until the job is submitted and during the export, with a read and a write. It warns when either has blocked for 3 s, and
`submit` exits with 1 once the read has blocked for the timeout (`test_submitter_gives_up_on_a_hung_output`). The job is kept.
The training needs no output, so a hang that ends before the export does not end the command.

With a stopped `bindfs`, the error was printed after the timeout, but the process did not end: Linux sends FUSE an uninterruptible flush
for each open file of an exiting process, and the output's lock is one. On a frozen file system the warning was printed; a write there is
uninterruptible too. A blocked write does not end the command, since a busy disk delays writes as well. A complete fix would do all
local output in a child process. NFS was not tried.

**Cost:** two system calls a second during the planning and the export, one of which sets the directory's access time.
