# One 403 is reported as a store without conditional writes

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/object_store/test_store_requests.py::test_a_denied_conditional_write_is_reported_as_denied`

The write probe discarded the error of a conditional write if a later unconditional one succeeded.

**Fix:** if no dialect works and the write with `If-None-Match` was denied, that error is reported. A denial in Google's dialect says nothing, since every other store answers so.

**Cost:** none.
