# A job that resumes on added servers can pause again while its replicas move

- **Status:** open
- **Severity:** 3
- **Area:** Servers
- **Found by:** [the cluster tests with slow syncs](../slow-syncs.md), once
- **Test:** none that is expected to fail; `tests/cluster/servers/test_admission.py::test_initial_model_that_cannot_fit_pauses_the_job_at_its_start` showed it
- **Known issue:** With slow disks, a job that has paused for space and resumes on added servers can pause again before its replicas have moved. Repeat the command.

The job paused 7.5 s after its resume, with "the model does not fit". The first moves to the added servers had begun, and the next ones began 1.2 s later. No fix has been tried.
