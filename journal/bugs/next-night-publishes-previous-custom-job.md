# Without `--data`, the next night's command publishes the previous night's job

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_custom_job_without_data_is_not_given_to_the_next_night`

A command with another `--output` was compared on its settings alone, and those of a custom job without `--data` are equal every
night.

Such a job, in any phase, is now given only to a command with its own `--output` and `--init-model`, or to `train` if the job's
state is in its `--output`. The same check applies to a submitter that loses the race to submit. An `integer` job without `--data`
is determined by its settings, and may still change its output. A job of 0.1.0 recorded no output, so there it cannot be compared.

`test_workers_wait_until_submit_converts_the_job[0.2.0]` resumed such a job with another output. It now uses the archive `custom`,
which has `--data`, with the same assertions.

**Cost:** a custom job without `--data` cannot be finished with another `--output`.
