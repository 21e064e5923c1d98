# A published model gets another job's `commits.tsv` and `report.json`

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/test_publication.py::test_reports_belong_to_the_published_job`
- **Known issue:** If two different jobs publish to one `s3://` `--output` at once, and one is killed or stalls just then, `report.json` and `commits.tsv` can be the losing job's.

Two jobs with one `s3://` output both saw no model, and wrote the two files before the conditional write that decides the winner.

The files still precede `model.json`, so a model implies them. They are now created conditionally, or else replaced after a copy
is kept in memory. After the conditional write, the winner writes its own again if they were replaced, and a loser puts back the
winner's. The test covers the loser's writes before and after the publication.

Three keys cannot be written atomically, so two windows remain: the process that should repair the files is
killed first; or the output has a third job's reports, and the loser's write is delayed past the winner's whole publication.
Copies under the job's ID would let any later command repair them, but would change the documented layout. The test's case with a killed loser is expected to fail.

**Cost:** about five small requests for each publication in a bucket.
