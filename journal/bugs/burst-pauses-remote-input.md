# A burst of long rows pauses the job if the planner does not scan it

- **Status:** open
- **Severity:** 3
- **Area:** Input
- **Found by:** the fixer of the input limits
- **Test:** `tests/cluster/test_input_limits.py::test_burst_of_new_keys_in_remote_parquet_trains`
- **Known issue:** Consecutive rows with over 2^27 features, or about 15 million `fm` keys, in one unit pause a job on remote Parquet or binary files, a custom job, or one whose burst lies beyond the planner's scan; a smaller `--unit-size` avoids it.

[The scan for long rows](burst-pauses-converted-input.md) serves built-in models. It covers the 256 densest local files, and in those the ranges of
1.5 times the mean stored size per row; of those below 1 MiB and other row groups, 2^26 features. Elsewhere a unit still has a fixed number of rows of any length.

A scan of remote files would add a request for each footer and index page to every job's planning. A complete fix lets a worker divide a unit, which needs
a commit of several pushes. Neither was tried. **Cost:** none.
