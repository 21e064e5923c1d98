# An earlier release's job cannot be finished with another or a lost `--output`

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Jobs
- **Found by:** the tester of the upgrades
- **Test:** `tests/cluster/test_upgraded_commands.py::test_job_finishes_with_another_output`, `tests/cluster/test_upgraded_commands.py::test_job_finishes_without_its_long_file_list` (expected to fail)
- **Known issue:** A job of 0.2.0 with over about 15,000 input files cannot be finished if its `--output`, which has their list, is lost.

Both paths planned a new job, with the current reading rules and file order, and required the stored job to equal it. A lost
conversion is now made directly from its source, with the job's own schema. With another output, the files are compared as a set within each location,
and across reading versions the format is compared on its options.

A job of 0.2.0 whose long file list was lost with `--output` still cannot finish: `submit` exits with 1, and names the missing
`.workload-*.zst`. That file had the whole workload, with the schema and the unit layout, and the commit log has only its size and
checksum. Later releases keep a summary there.

Two ways to make the file again were examined, and neither was implemented:

- An exact copy could be verified by the checksum. But release 0.2.0 itself, run twice on the same input, wrote different workloads: it
  stores the millisecond at which it sampled a large file. A copy would take a search for that time, and that release's column
  inference, sampler and hyperparameter search, bit for bit.
- A new plan cannot be verified. The log says which units are committed, but only the lost layout says which rows those were, and its
  order came from that search. A wrong guess would apply rows twice or never, which is worse than the refusal.

`cancel` and the same command train it again.

**Cost:** none.
