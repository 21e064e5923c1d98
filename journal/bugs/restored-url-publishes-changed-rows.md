# Restoring a changed URL without a version publishes a model of the changed rows

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** a review of the code of 0.6.0
- **Test:** `tests/cluster/jobs/test_changed_input.py::test_workers_refuse_other_bytes_of_a_url_without_a_version`

Only the submitter hashed such a URL. If it changed during the job and kept its size, the workers trained on the new rows. The command refused to publish and advised restoring the file,
after which it published that model with status 0. A change that was undone before the end was never noticed.

**Fix:** the download that hashes the URL also yields up to 8,192 segment hashes, and every reader verifies the bytes that it returns (`url_segments.h`). The job pauses, as for a changed ETag.

Rejecting the model at the last check was not built: it discards a night's work if the change came after the training, and misses a change that was undone.

**Cost:** a reader downloads whole segments: 16 KiB for up to 128 MiB of such input, and 12 MiB for 100 GB. [A review](../review-of-input-and-jobs-0.6.0.md#the-cost-of-verifying-urls) measured the time and the bytes. A job that 0.5.0 has submitted has no such hashes.
