# One server acknowledged the stages of both replicas

- **Status:** fixed
- **Severity:** 1
- **Area:** Servers
- **Found by:** the tester of the servers
- **Test:** `tests/cluster/servers/test_server_identity.py::test_server_at_its_partners_address_acknowledges_only_its_own_stages`

Two servers restarted, and one came back first at the other's former address. The map listed both at that address, the
one process acknowledged both stages, and pushes were saved on one disk. The loss of that disk ended the job.

No request named its server. `Message.server_name` now does, and a server with another name refuses the request with
`kUnavailable` and closes the connection. The same mistake was in pulls, the coordinator's probes, replica queries,
snapshots, uploads, lookups and `--compare-replicas`; all of them now set the name. The process's nonce would also
identify it, but a probe would then declare a server lost whose restart is about to be logged.

**Cost:** one string in each request to a server, which is on the path of `benchmarks/main_job`; protocol version 4.
