# `--init-model 'models/*'` selects an old copied model every night

- **Status:** fixed
- **Severity:** 1
- **Area:** Jobs
- **Found by:** the tester of the jobs
- **Test:** `tests/cluster/jobs/test_publication.py::test_pattern_selects_the_last_of_models_and_outputs`

The search stopped at the first of `PATTERN/model.json` and `PATTERN/model/model.json` that had any match. Both lists are now
merged in name order, locally and in a bucket, for a new job and for a resumed one.

**Cost:** a second listing of the pattern.
