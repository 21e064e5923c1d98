# An HTTP 412 during the export fails the sealed job

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_publication.py::test_status_412_keeps_the_sealed_job`

Every 412 became `kFailedPrecondition`, which the export took for "a value is not finite". The job failed, and the servers deleted
it.

That verdict now has a code of its own, `table::kValueNotFinite`, which no store or peer can produce, and the three verdicts (no
rows, not finite, rejected) are the only callers of `fail_job`. A 412 means a false condition only for a conditional write. The
probe before the training no longer accepts a store that answers 412 to every write, and a rejected model's manifest is read back.
Two unit tests expected the old code, and now expect the new one.

**Cost:** none.
