# A resume that starts before the coordinators fails on the errors of a new plan

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the upgrades
- **Test:** `tests/cluster/jobs/test_command_identity.py::test_resume_waits_for_the_coordinator_before_it_needs_input`

Without a first answer, `submit` planned a new job, and returned that plan's error. It now logs the error, waits for a
coordinator, and returns the error only if the cluster has no job to resume. Two testers found this bug.

**Cost:** with bad input and no coordinator, `submit` warns at once but exits only after its outage timeout.
