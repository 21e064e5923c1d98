# A job of 0.1.0 cannot finish once its `--init-model` is deleted

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_upgraded_commands.py::test_submit_needs_no_init_model_that_the_job_has_loaded`

The job's own `submit` exited with 1, although the job had loaded the model. This was a regression; release 0.3.0 finishes the job. An absent model was
accepted only if converted input showed that `--output` was the job's.

**Fix:** a command with the job's input and options resumes a warm start whose model is absent, with a warning that names the model which the job continues.

**Cost:** 0.1.0 did not record the model's path, so a mistyped path is accepted too, as in release 0.3.0.
