# A submitter with an unused coordinator address keeps waiting after the credentials are replaced

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the core
- **Test:** `tests/cluster/coordinators/test_other_cluster.py::test_server_with_an_unused_address_exits_after_the_credentials_are_replaced`

[The fix for servers and workers](replaced-credentials-with-absent-address.md) missed the submitter, which still ran after 60 s. The bug
was never released. A submitter's connections shared the cluster ID, but not the hash of the cluster's addresses, which a coordinator
sends only to a peer that lacks the ID. They now share both.

**Cost:** none.
