# `submit --queue` waits for its own sealed job for ever

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/jobs/test_changed_input.py::test_queued_command_resumes_its_job_once_the_input_is_restored`

The queue asked once for each job whether the command may resume it. If an input file was being copied at that moment, the job counted as another's, and nobody exported it.

**Fix:** the check is repeated after 1 s, and then at doubling intervals of up to 60 s. **Cost:** each check of a job with the same command lists its input, and may hash it.
