# A job of 0.4.0 that resumes on another machine is judged on the present validation rows

- **Status:** open
- **Severity:** 2
- **Area:** Jobs
- **Found by:** [a review of the job record](../review-of-jobs-0.5.0.md)
- **Test:** `tests/cluster/jobs/test_upgraded_commands.py::test_job_of_0_4_0_without_its_copy_is_not_judged_on_other_rows` (expected to fail)
- **Known issue:** A built-in model's job of 0.4.0, first resumed without its submitter's disk, is judged on the rows that `--validation` has then.

Release 0.4.0 kept the copy of `--validation`, and the list of its files' versions, only on the submitter's disk. Without them, the first resume pins the
present rows. Later resumes keep those. The trained model is the same; only the gate's verdict and the report can differ.

**Review** (a model's judgement, from the source of both releases): no fix exists. For a built-in model, neither the log nor a bucket has a hash, size
or row count of the submitted rows, so changed files look like unchanged ones. A refusal would stop every such resume, including those with unchanged files, which
work. Modification times prove nothing either: a copy to the new machine renews them.

A second review of 0.4.0's messages agrees: `JobSpec` and the log records have validation fields only for a custom job's units. Nothing was changed.
