# Another local user could read and cancel a default `train` job

- **Status:** fixed
- **Severity:** 1
- **Area:** Security
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/deployment/test_other_users.py::test_every_port_refuses_another_user`, `test_etcd_and_the_files_require_the_owners_access`, `test_node_sends_nothing_to_another_users_listener`

Without `--tls`, every peer on loopback had every role, etcd accepted any client, and `cluster/` followed the umask. Another user's `spotps cancel` deleted the job's committed work.

The nodes and the dashboard of `train` now accept only sockets of the owner and root, and the nodes connect only to such listeners. etcd always uses TLS, and `cluster/` has mode 700.
[The decision](../local-cluster-owner.md) has the options and the cost.
