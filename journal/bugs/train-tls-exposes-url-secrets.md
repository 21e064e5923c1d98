# `train --tls` stores a URL's secrets in a world-readable file

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** the tester of the upgrades
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_other_users_cannot_read_the_secrets_of_a_url`

`cluster/job.pb` had the default mode. It now has mode 0600, with or without `--tls`, and a long file list that
contains a URL with a user name or query is encrypted. With `--tls`, `cluster/` has mode 0700, which also covers the servers' files. The test
searches every file under `--output`. The `--data-directory` of a standing server keeps the mode that its operator gives it.

**Cost:** with `--tls`, workers of another user cannot read the converted input.
