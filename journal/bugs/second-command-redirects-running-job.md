# A second `submit` on a copy of the input redirects the running job to that copy

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_command_on_a_copy_does_not_redirect_the_running_job`

Someone submitted a running job's options with a copy of its input, interrupted that command, and deleted the copy. The job paused, although its input
was intact. After a late file its own command exited with 6. This was a regression of [the fix for moved input](same-input-refused-with-other-paths.md),
which took every copy for a move; release 0.3.0 refuses the second command.

**Fix:** the copy's paths serve the comparison of the commands, but a running job keeps each stored path that still has its bytes. A paused job still
adopts the copy, since its workers may be unable to read the original.

**Cost:** if the original is deleted after such a resume, the job pauses until the command with the new paths is repeated.
