# A large input file that differs only outside its samples is trained on

- **Status:** open
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the review of the journal
- **Test:** `tests/cluster/test_input_verification.py::test_copy_that_differs_outside_the_samples_is_not_trained_on`
- **Known issue:** A large local input file whose size, modification time and sampled blocks are unchanged is accepted even if other bytes differ.

Reproduced: a file above its share of 256 MiB was replaced by one with the same size, the same time in whole seconds, and one
other row. The job trained on it, and exited with 0.

Such a file is verified by its size, its time as far as the copy keeps it, and 16 samples. A complete check needs a checksum of
every block: the submitter would read the whole input before the job, and the list would not fit the job's specification.
Requiring the exact time would refuse copies from archives, and still accept `touch -r`. No fix was made.

**Cost:** none.
