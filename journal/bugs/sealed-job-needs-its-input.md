# A sealed job cannot finish after its URL has expired or its input is deleted

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_gate_accepts_a_sealed_job_whose_url_has_expired`

There were three causes. The gate fell back to the training loss for deleted input, but not for an expired URL. `400 ExpiredToken`
was not recognized for HTTP URLs. And a 403 for a deleted object was an error, although a listing could show its absence. All
three are corrected. A sealed job also no longer fails because lost input cannot be converted again.

**Cost:** none.
