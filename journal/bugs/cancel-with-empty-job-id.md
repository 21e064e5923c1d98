# `cancel --job-id ''` cancels whichever job is running

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_publication.py::test_cancel_refuses_a_job_id_that_names_no_job`

CLI11 converted the empty text to 0, which means the latest job. The option now takes only a positive decimal number. No other
command takes a job ID. `empty-value-swallows-next-option.md` has the related case of `--option=`.

**Cost:** none.
