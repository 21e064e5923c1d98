# After the loss of a long file list, other bytes of the same size get the sealed job's model

- **Status:** fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the jobs' fixes
- **Test:** `tests/cluster/jobs/test_resume_faults.py::test_lost_file_list_is_not_replaced_by_other_bytes`

A sealed job's list of 6,000 files was lost with `--output`. Its input, URLs without a version or local files with a fixed time, then got
other bytes of the same size. The command published the earlier model and exited with 0, because the new list was accepted for its
names, sizes and versions.

**Fix:** `Workload.file_list_hash` covers the content hashes of local files as well as those of URLs, and a job that has it accepts only
a list with the same hash. Jobs of earlier releases have none, and are compared as before.

**Cost:** none; the planning already computes the content hashes.
