# `predict` copied private input into `$TMPDIR`, readable by every local user

- **Status:** fixed
- **Severity:** 1
- **Area:** Security
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/deployment/test_other_users.py::test_copy_of_input_is_private_and_ends_with_its_process`

`predict` and `evaluate` converted compressed and multiline text into a directory that followed the umask, and that stayed after a signal. Another user read 50,000 of 50,000 kept cells.
`convert` had the same mistake beside its output, and the private directory of `read_examples` stayed after SIGTERM.

All four now use `base::TemporaryDirectory`, which has mode 700. A shell in its own session waits for the end of a pipe and removes the directory, so it also ends after SIGKILL.
It stays only if that shell is killed too, or the machine stops. Unnamed files would need a descriptor for each input file, and a Python process usually has 1,024.
