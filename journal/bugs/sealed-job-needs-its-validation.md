# A sealed job whose `--validation` is deleted exits with 1

- **Status:** open
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/test_command_identity.py::test_sealed_job_names_how_to_finish_without_its_validation`, `test_sealed_job_finishes_without_its_validation_input` (expected to fail)
- **Known issue:** A sealed job whose `--validation` has been deleted exits with 1, until the command names other rows or omits the option.

Every repetition exited with 1, as in release 0.3.0, and nothing said how to finish the job. Only the exporting command reads a built-in
model's `--validation`.

The refusal stays: a command that asks for a validation must not publish a model without one. The job is kept, and the same command with
other rows or without the option finishes it. The error and the manual now say so. A fix would have to copy the validation rows into the output when
the job starts; it was not tried.

**Cost:** none.
