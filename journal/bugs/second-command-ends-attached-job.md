# A second `submit` with another `--output` ends a job whose own submitter is exporting it

- **Status:** open
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/test_command_identity.py::test_other_output_does_not_take_the_job_of_an_exporting_submitter`
- **Known issue:** A second `submit` with the same input and training options but another `--output` joins the job, and if it exports or rejects the model first, the first command exits with 1 without a model.

A command with the job's input and training options may finish it with another `--output`, which is the remedy for a full or hung output. It is admitted even
while the job's own submitter runs. If it exports first, or rejects the model under stricter limits, the servers delete the job, and the first command exits
with 1. Release 0.3.0 does the same.

The coordinator does not know whether a submitter is attached. A fix needs a lease that the submitter renews through the export, and that survives a failover;
the second command would wait for it to expire, and otherwise exit with 6. It was not tried.

**Cost:** none.
