# `submit --queue` waited for ever if `--output` was not valid UTF-8

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/jobs/test_queue.py::test_queued_job_with_a_latin_1_output_runs`

The ticket carries the output in a Protobuf `string`, which the coordinator could not parse. That text is only shown in `status`, so it is now sanitized like a failure's reason.
A `--name` or `--zone` that is not UTF-8 still ends its node with an error that does not name the option.
