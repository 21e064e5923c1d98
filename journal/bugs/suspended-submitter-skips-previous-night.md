# A submitter that is suspended before it submits skips the previous night's model

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the operator's tools
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_night_continues_the_model_that_is_published_after_its_last_listing`

Night 3 was suspended after its last listing of the `--init-model` pattern, while night 2 ran and published. Night 3 then continued night 1, and all
commands exited with 0. This is the remaining case of [an earlier bug](overlapping-night-skips-previous-model.md): the check and the submission were separate.

**Fix:** with a pattern, the submission names the latest job that preceded the listing. The coordinator creates the job only if that is still the latest,
and otherwise `submit` plans again.

**Cost:** an optional field in the request, which is not stored.
