# An earlier release's job cannot be finished with another or a lost `--output`

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the upgrades
- **Test:** `tests/cluster/jobs/test_upgraded_commands.py::test_job_finishes_with_another_output`, `tests/cluster/jobs/test_upgraded_commands.py::test_job_finishes_without_its_long_file_list`, `test_other_input_is_not_given_a_job_without_its_long_file_list`, `test_job_on_conversions_finishes_without_its_long_file_list` (expected to fail)
- **Known issue:** A job of 0.2.0 with over about 15,000 input files usually cannot be finished if its `--output`, which has their list, is lost; small uncompressed local files are the exception.

Both paths planned a new job, with the current reading rules and file order, and required the stored job to equal it. A lost
conversion is now made directly from its source, with the job's own schema. With another output, the files are compared as a set within each location,
and across reading versions the format is compared on its options.

Release 0.2.0 kept a job's whole workload, with the schema and the unit layout, in the `.workload-*.zst` of a long file list. The commit log
has only its size and checksum; later releases keep a summary there. A new plan alone cannot replace it: a wrong guess of the layout would apply
rows twice or never.

**Fix:** `rebuild_legacy_workload` reduces a new plan, in the file order of 0.2.0, to that release's fields and defaults. The result is used only if
it has the recorded checksum. On jobs that 0.2.0 itself had planned:

| Input | Result |
|---|---|
| 5,000 small local CSV files, `lr` and `fm` | The job finished, with all 1,000,000 rows. |
| 600 large local files | No match. Each has the millisecond at which it was sampled, and the log has no time. At 0.2 ms for a candidate, a search takes 5 hours for each possible day. |
| 600 local gzip files | No match, and none is possible: the checksum and the `data` setting both cover the modification times of the 600 lost conversions, so nothing shows that the input is the job's. |
| 5,000 CSV objects | No match. The planner now inspects only a sample of the objects. |
| 600 gzip objects | No match. Four sampled statistics differ, and the layout depended on `--workers`. |

Shuffled order and `--damping` are not rebuilt either. Without a match `submit` exits with 1 and names the missing file; `cancel` and the same command
train the job again.

**Cost:** that refusal now follows a planning.

**Review** (a model's judgement, from reading `workload_recovery.cc` and the table above; the measurements were not repeated): no fix exists for lost conversions. The checksum is the only
evidence of which rows the committed units had, and it covers times that are stored nowhere else. A plan that is accepted without it could apply rows twice or never.
For uncompressed objects and shuffled order, a copy of the planner of 0.2.0 might reproduce the checksum. That is a feature, for jobs that can be trained again from their input.
