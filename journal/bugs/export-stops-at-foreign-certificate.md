# A process with other credentials at a lost server's address stops the export

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** the tester of the core
- **Test:** `tests/cluster/jobs/test_job_end_faults.py::test_export_skips_a_process_with_other_credentials_at_a_lost_address`

A job was sealed on two servers. One was killed, and a server of another cluster took its address. `submit` exited with "certificate
verify failed" each time, as in release 0.3.0, although the other server had every shard. A rejected handshake counted as a permanent error.

The operator's client now reports every closed connection to a server as unavailability, since the coordinator that named the address has
accepted its credentials. The export and the validation then ask the other replica, and `status --compare-replicas` skips the server.

**Cost:** if every server has wrong credentials, `submit` gives up only after `--outage-timeout-seconds`.
