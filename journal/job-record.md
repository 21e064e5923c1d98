# A job is a record, and any other command names it

## Problem

"The same command resumes" had grown into a comparison of two commands by their effects. A command with other paths was planned anew and compared
with the job; moved files and unknown tokens were adopted; a job of 0.1.0 was recognized by hashing its rows; a lease in the coordinator's memory
arbitrated between outputs; and sizes and versions decided whether validation files were deleted or replaced. Eight open bugs had this cause, and two
of them exited with 0 for the wrong input.

## Decision

`JobSpec.submission` completes the record: the output, the fingerprints of the input, and the copy of the validation rows.

- The command with the job's fingerprint resumes it. Nothing is planned again, unless a long file list is lost.
- Any other command needs `--job-id`. It gets the model of the recorded input, and may change the output, move files or replace the validation rows.
- The model has two sets of input fingerprints: those of the submission, and those of the last resume if they differ.
- Validation rows are converted once, and only the copy is scored.

## Options

These were decided by reasoning and by the existing tests; unless noted, only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| The explicit interface | One option on the job's own command | A `resume` command with `--relocate OLD=NEW`: it needs the gate's limits, the worker command and the cluster's options again, so it would repeat `train` and `submit`. |
| A resume that never looks at the input | It checks the recorded files, and needs a listing of `--data` only if some are gone. A bucket's listing also replaces a request for each object, but may be denied. | No check: a nightly command whose glob now matches other files would publish the previous night's model with 0. |
| A repetition of a resume | Every resume records what it could list, beside the submission's listing. | Only the job's listing: a resume exits with 0 once, and its repetition with 1. Replacing it only if files are gone: built first, and [wrong](review-of-jobs-0.5.0.md). |
| Which command ends the job | The log has the output of the last resume. | The lease, which a failover loses. No owner: a repeated published command would end another output's export. |
| After `--job-id` has moved files | The job needs `--job-id` from then on. | Admitting the first command again: its paths may hold the next night's files, while the record's archived ones are intact. |
| The form of the copy | The binary format; a second file if `--init-model` has columns that the job drops | The files' bytes: partitions are in their paths, and text is 2.7 times as large on Criteo rows. |
| A lost copy | Made again, and accepted only with the recorded hash | Scoring whatever the files have now |
| A custom job's validation | Its workers read the recorded files, and a change pauses the job. | The copy: workers need not be able to read `--output`. |

## Size

The files that identify a job and keep its validation rows had 2,298 lines, and have 2,130. Of these, 70 have moved there from `validation_input`, and
45 more lines of the lease have left the coordinator and the protocol. An estimate of 1,300 fewer lines assumed that these documented behaviours would go:

| Kept | Lines |
|---|---|
| Rebuilding a lost file list or conversion, without which committed work is stranded | 260 |
| Recognizing the published models of releases 0.3.0 and 0.4.0, with their URLs | 240 |
| The own command of a job of 0.1.0, and the conversion of such jobs | 290 |
| Hashes of URLs without a version or with an unknown token | 125 |

What has gone is every comparison that could accept a command on partial evidence.

## Cost

A resume lists `--data` and hashes its new local files, as in release 0.4.0. A job is no longer submitted if its validation rows cannot be read or copied.
