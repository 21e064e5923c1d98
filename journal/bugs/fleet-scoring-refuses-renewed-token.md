# A scoring job does not resume with a renewed token

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/jobs/test_fleet_prediction.py::test_job_resumes_with_a_renewed_token`

The job's setting `data` hashed the URLs' queries as well as their contents. It now hashes only the contents, as training compares them. The setting of a job or publication of 0.5.0 still matches the same queries. **Cost:** none.
