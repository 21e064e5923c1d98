# A sealed job whose `--validation` is deleted exits with 1

- **Status:** partly fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_sealed_job_finishes_without_its_validation_input`, `test_lost_validation_rows_still_reject_the_model`, `test_sealed_job_names_how_to_finish_without_its_validation`, `test_other_machine_finishes_the_job_without_its_validation_input` (expected to fail)
- **Known issue:** If both `--validation` and the submitter's local copy of it are lost, a sealed job exits with 1 until the command names other rows or omits the option.

Every repetition exited with 1, as in release 0.3.0. Only the exporting command read a built-in model's `--validation`. The option is itself a quality
gate, and the loss depends on the trained values, so no summary can replace the rows.

**Fix:** before it submits a job, the command converts the rows to a binary file beside its converted input. The same job with the same `--validation` reads
that file if a location is deleted or its URL has expired. On 1,000,000 Criteo rows the log-loss and AUC were the same to the last digit.

The refusal stays where the copy cannot serve, since a model must not be published unjudged:

- An earlier release submitted the job, or `--output` is lost too. The rows then exist nowhere.
- Another machine exports to a bucket. The copy is in the first one's work directory; uploading it was not tried.
- The copy might have taken over an eighth of the free space, or could not be written. A warning said so at the start.
- The comparison with `--init-model` needs columns that the job drops.

**Cost:** a job with `--validation` files starts later, and keeps the copy until it ends: 0.8 s and 100 MB for 1,000,000 Criteo rows (273 MB), on 3 cores.
