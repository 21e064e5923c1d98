# A large input file that differs only outside its samples is trained on

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the review of the journal
- **Test:** `tests/cluster/input/test_input_verification.py::test_copy_that_differs_outside_the_samples_is_not_trained_on`

Reproduced: a file above its share of 256 MiB was replaced by one with the same size, the same time in whole seconds, and one
other row. The job trained on it, and exited with 0.

Such a file was verified by its size, its time as far as the copy kept it, and 16 samples. A file of any size with the exact size and
time was not hashed at all.

Planning now hashes every local file whole, in segments of at least 16 MiB; a job has at most 4,096 more segments than files. It also
records each file's ctime, which no copy or edit can retain. A reader that sees another mtime or ctime hashes each segment that it
reads, once in a process, and the submitter checks all segments before it publishes. A large copy no longer needs its modification time.
An unfinished job of an earlier release has only samples, and keeps the earlier rule.

**Cost:** planning reads all local input once, on 16 threads, where it read at most about 256 MiB. A worker with a copy reads the
segments around its input once more; so does every worker after a `chmod` or a new hard link. A job's specification grows by up to 32 KiB.
