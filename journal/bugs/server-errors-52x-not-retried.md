# One HTTP 520, 522 or 524 ends a command

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/object_store/test_store_requests.py::test_nonstandard_server_errors_are_retried`

The retried statuses were a list, which lacked those of Cloudflare's gateways.

**Fix:** every 5xx status is retried, except 501 and 505.

**Cost:** a full store that answers 507 is reported after the outage timeout, not at once.
