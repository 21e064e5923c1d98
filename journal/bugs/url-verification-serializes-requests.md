# Training on URLs without a version waits for one request after another

- **Status:** fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** [a review of 0.6.0](../review-of-input-and-jobs-0.6.0.md), which has the measurements
- **Test:** `tests/unit/data/url_segments_test.cc`, `VerificationAddsNoSerialRequests`

A reader [verifies whole segments](restored-url-publishes-changed-rows.md), but prefetched only the ranges that it needed. It then fetched the rest of each segment when it got there, and verified the segments of one read separately.
With 20 ms for each request, training on 9.6 GB of Parquet took 67 s, against 11 s with 0.5.0. No release has this bug.

**Fix:** prefetched ranges are extended to whole segments, and adjacent segments are verified in one read. That training takes 13 s, and fetches the same bytes as before the fix.
