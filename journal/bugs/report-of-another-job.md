# A published model gets another job's `commits.tsv` and `report.json`

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_publication.py::test_reports_belong_to_the_published_job`

Two jobs with one `s3://` output both saw no model, and wrote the two files before the conditional write that decides the winner.

A first fix let the loser put back the winner's files. That failed if the loser was killed, or if its write was delayed.

Now no write before the publication can replace a possible winner's files. A job creates them conditionally, or replaces its own or a
rejected job's with `If-Match`. If the output then has other contents, the job stores its files under its ID. After `model.json`
names it, the job copies them to the usual names, and so does a losing or a repeated command. Once a command has exited with 0,
both files are the model's.

This relies on the store's `If-Match` only where the output has a rejected job's reports. An ETag is a hash of the contents, so the
condition cannot protect a `commits.tsv` that equals the rejected job's byte for byte; the loser then restores it from the copy.

**Cost:** about ten small requests for each publication in a bucket. An output that had the reports of an unpublished job keeps two more
files. Until the copy completes, its model has that job's reports, and a rejected job has its report only under its ID.
