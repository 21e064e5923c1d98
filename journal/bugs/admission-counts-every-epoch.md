# --admission-count admits features that occur once, if the job has several epochs

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the tester of the built-in models
- **Test:** `tests/cluster/models/test_small_jobs.py::test_admission_counts_occurrences_in_the_input`, `tests/cluster/models/test_small_jobs.py::test_custom_job_admits_keys_by_their_occurrences_in_the_input`

`mf` with `--admission-count 3` exported all 3,000 users that occur once, because each of its 13 epochs
counted them again.

In `lr`, `fm` and `mf`, only the first epoch now counts. The plan ends that epoch exactly with a clock, and
later runs push a count of 0. A server's own step for a key that occurs once in a run always counts, so such
jobs do not use it. Multiplying the threshold by the epochs was not chosen: a key with exactly N occurrences
would be admitted only in the last.

A custom worker may skip a table in the first epoch, so [that rule loses keys](unfrozen-table-never-admits-keys.md). There every epoch
counts, from 0. A row keeps the epoch of its count, and ignores an earlier epoch's late commit. As in a job of one epoch, an
occurrence counts only if its unit updates the key.

**Cost:** a field of `TrainingSettings` and of `JobSpec`. Jobs with admission and several epochs pull and push more
bytes for their rare keys, and their clocks are rounded up to a multiple of the epochs.
