# A connection that closes inside a reply's headers is reported as changed input

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_publication.py::test_transient_fault_of_a_read_is_retried`

libcurl 7.88 reports success for such a reply. The client now requires the empty line after the headers, for every request, and
otherwise retries.

**Cost:** none.
