# A listing with status 200 and an error document or incomplete XML is not retried

- **Status:** fixed
- **Severity:** 3
- **Area:** Object storage
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/input/test_input_listing.py::test_a_listing_with_status_200_and_no_result_is_retried`

One such response ended `train`. The listing's body was parsed outside the retries.

The request sets `expects_xml`, as those of multipart uploads do. Complete XML that is neither a listing nor an error still fails at once.
**Cost:** an endpoint that answers with other text fails only at the outage timeout.
