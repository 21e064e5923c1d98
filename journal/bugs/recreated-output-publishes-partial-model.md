# After `--output` is deleted and the command repeated, the first submitter publishes no parts

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_publication.py::test_export_does_not_publish_a_recreated_partial_directory`

The lock was on the deleted inodes, so two exports used the name `model.partial`. The first wrote `model.json` into the second's
empty directory, renamed it, and ended the job.

An export now holds its directory open, and compares inodes. To publish or remove it, it first renames it to a unique hidden name,
and checks the parts before and after the last rename. A check of sizes alone would not do: the two exports could overwrite each
other's parts with rows in another order. So the submitter now writes its parts in the unique staging directory, as servers do,
and they are missing if the directory was replaced. The export that loses its directory exits with 1, and the job stays sealed.

**Cost:** two renames of a directory and one for each part that passes through the submitter. That is on the main job's path, and
was not timed.

The tester's original script no longer reaches its trigger. It delayed the publication by a slow read of `--validation`, which is now copied at submission. The test delays the check of the input instead.
