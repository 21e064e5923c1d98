# One response `400 ThrottlingException` ends the command

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the deployment
- **Test:** `tests/cluster/jobs/test_publication.py::test_transient_fault_of_a_read_is_retried`

Only the code `Throttling` was retried. `ThrottlingException` and `KMS.ThrottlingException` now are too, and all three lower the
limit on requests in flight, as 429 and 503 do. Shown against a mock only.

**Cost:** none.
