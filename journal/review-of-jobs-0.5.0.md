# Review of the job record and the pinned validation rows

An independent test of the [job record](job-record.md), beside release 0.4.0. The verdicts are a model's judgement.

## Fixed

| Scenario | 0.4.0 | As first built | Now |
|---|---|---|---|
| A resume ignores a late file and exits with 0. The command is repeated. | 0 | 1 | 0, and the resume warns |
| The same with a touched file | 0 | 1 | 0 |
| A resume finds a file absent. The file returns, and the next resume publishes. The command is repeated. | 0 | 1 | 0 |
| Then that file is removed, so the model has rows that the input lacks. | 1 | **0** | 1 |
| A job of 0.4.0 drops a column of `--init-model`, and its `--validation` has a skipped row. | 0 | 1 on every resume | 0 |
| Such a job's `--validation` is replaced by as many other rows. | Judged on the new rows | The two models are scored on different rows. | 1 |

The first four had one cause: a model had one listing, which only a resume with absent files replaced. It now has the submission's and the last resume's.
Refusing the resume would also make both commands agree, but the manual promises that late files are ignored, and the job would block the next night.

The last two read the job's rows from the copy of 0.4.0, and those of `--init-model` from the files. Both now come from the files if that copy's
listing still describes them. Otherwise the comparison is refused.

## Open

- [A custom job's rows are not copied](bugs/custom-validation-is-not-pinned.md). A change pauses the job.
- [The copy is not always made again](bugs/validation-copy-is-not-restored.md), and [can outlive its job](bugs/validation-copy-outlives-its-job.md).
- A job of 0.4.0 has its copy on the submitter's disk, so its first resume on another machine pins the rows that the files have then.

## What held

| Test | Result |
|---|---|
| The tutorial's command for 47 nights on a local disk and 20 on MinIO, killed at random. On MinIO up to three duplicates ran, each with a new work directory. Once the job ran, the validation labels were inverted and a late file was added. | Every model had the submitted rows and their verdict. No command exited with another status than 0 or 3. |
| `train` with 150 kills in 35 jobs, 18 of them with the same changes | Likewise |
| Eleven cases of weights, sampling, `fm` with lists and crosses, gzip, partitions, and outputs with `=`, `[` or `*` in their names | The loss on the copy is that of 0.4.0 to six digits. Each model of 0.4.0 is recognized. |
| Running and sealed jobs of a standing 0.4.0 cluster, with MinIO and an `--init-model` pattern | The identical `submit` finishes them. |
| A lost copy, made again on one core instead of four, from touched files | It has the recorded hash. |
| A truncated copy, and one with a flipped bit | Status 1, with the file's name |

Not tried: a full disk during the copy, Parquet, NFS, and bucket policies on MinIO. Two outputs were tried only by the existing tests.

## Cost

Seconds of `train` with `lr` on synthetic Criteo rows, alternating, on 4 cores of an overloaded machine. The main job has a million validation rows; it
was not run itself.

| Training rows | Validation rows | 0.4.0 | Now |
|---|---|---|---|
| 1M | 1M, local | 2.12, 2.28, 2.32, 2.61, 2.69 | 2.22, 2.24, 2.47, 2.51, 2.78 |
| 0.3M | 1.5M (409 MB), local | 3.08, 3.32, 3.48 | 3.40, 3.53, 3.68 |
| 0.3M | 1.5M, with the output on MinIO | 3.90, 4.14, 4.58 | 4.88, 5.21, 5.22 |

Release 0.4.0 made a local copy too, so the new work is the hash and the upload. The copy takes about 0.37 of the text's bytes. That release went on
without a copy if the disk was short, which is now an error.

## Replaced tests

| Change | Verdict |
|---|---|
| Changed validation files give the pinned rows and status 3 | Stricter. Both expected failures of this kind are cases of it. |
| `--init-model` with dropped columns is scored instead of refused | Stricter: it checks the loss. |
| `test_lost_validation_rows_still_reject_the_model` | Had lost the refusal of another, unreadable `--validation`. Restored. |
| `test_sealed_job_names_how_to_finish_without_its_validation` | Had no successor with both the copy and the files lost. Restored. |
| The lease's test, by `test_other_output_needs_the_job_id` | As strict. The failover test, no longer expected to fail, covers the coordinator's restart. |
| `test_repeated_command_exits_without_a_coordinator` | As strict. The wait that the old test interrupted is gone, and the job's end is now checked. |
| An earlier release's renewed URL, late file and touched gzip file need `--job-id` | As strict, for behaviour that has an upgrade step. Each checks the model, and the refusal has a test. |
| Status 6 for another query or respelled locations | As strict |
| `--job-id` for another output or moved files | As strict. No test gives a job of 0.2.0 to 0.4.0 to its identical `submit`, as before; see above for the check by hand. |
| The recreated `model.partial` is held by the check of `--data` | As strict: every assertion remains. With two real submitters and the same hold, three runs published a complete model. |
| The late file's test, which required status 1 of the repetition, and its counterpart for 0.4.0 | Wrong, because the same command on the same input had published the model. Their replacements still require 1 for any other input. |
