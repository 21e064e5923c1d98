# Fleet scoring replaces another model's predictions, and both commands exit with 0

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/jobs/test_fleet_prediction.py::test_only_one_of_two_clusters_publishes`, `test_cancelled_job_leaves_the_parts_of_another_job`, `test_store_without_conditional_writes_gets_predictions`

Two clusters scored different models into one `s3://` output. While the first upload was slow, the second job published. The first upload then
replaced its file, under the second job's `_predictions.json`. The command checked for absence, and then wrote both objects without a condition.

**Fix:** `_predictions.json` is written with the conditional writes that publish a model, and is read back. Only a job whose settings it has
completes the upload. The record excludes other settings while its job has parts, which are removed only after the publication or a cancel.
A record whose `predictions.tsv` was removed is therefore still replaced, in the version that was read. A cancelled job removes only its own parts.
A local output needs none of this, because the command locks it.

A condition on `predictions.tsv` itself was not chosen: the loser's record could still arrive last, and describe the winner's file.

**Limit:** a store without conditional writes, which training refuses, still takes predictions. There, two jobs whose writes of the record overlap can both publish.

**Cost:** a few small requests. If a command dies between the record and the file, and its job is cancelled, other settings are refused until the record is removed; the error says so.
