# A burst of long rows pauses the job if the planner does not scan it

- **Status:** partly fixed
- **Severity:** 3
- **Area:** Input
- **Found by:** the fixer of the input limits
- **Test:** `tests/cluster/input/test_input_limits.py::test_burst_of_new_keys_in_remote_parquet_trains`, `tests/cluster/input/test_input_limits.py::test_custom_job_with_a_burst_of_long_rows_reads_every_row`, `tests/cluster/input/test_input_limits.py::test_burst_of_new_keys_beyond_the_scan_trains` (expected to fail)
- **Known issue:** Consecutive rows with over 2^27 features, or about 15 million `fm` keys, in one unit pause a job if they lie beyond the planner's scan or in a custom job's `--validation`; a smaller `--unit-size` avoids it.

[The scan for long rows](burst-pauses-converted-input.md) served only built-in models on local files. Elsewhere a unit had a fixed number of rows of any length.

**Fix:** the scan reads remote files too, and an outage of the store ends the planning. A custom job's units are halved while one has over 7/8 of 2^27
rows and features, unless the input is shuffled.

The scan is still bounded. It covers the 256 densest files, and in those the ranges of 1.5 times the mean stored size per row; of those below 1 MiB and
other row groups, 2^26 features. A complete fix lets a worker divide a unit, which needs a commit of several pushes; it was not tried.

**Cost:** planning reads up to 256 more footers, and the scanned rows. These are single runs on 500 synthetic objects, with three cores and a mock store
that delays each request by 30 ms. The first figure is that of release 0.3.0.

| Input | Seconds until the job starts | Requests | MiB requested |
|---|---|---|---|
| Binary | 11.3, 11.5 | 2,274, 2,618 | 91, 93 |
| Parquet without lists | 9.3, 10.4 | 518, 952 | 51, 81 |
| Parquet with lists, 200,000 rows each | 10.7, 16.0 | 516, 993 | 66, 289 |
| Parquet with lists, 20,000 rows each | 9.6, 19.1 | 478, 1,042 | 64, 292 |

**Why it stays open in 0.5.0:** a fix exists, but each one changes the commit protocol or the meaning of a model. None was built.

| Option | Obstacle |
|---|---|
| Scan all input | Only decoding finds distinct keys and crossed features, so the submitter would read the whole input before each job. |
| Larger pushes | Any limit leaves a longer burst, and a server must hold the whole stage. |
| Skip the rows or keys that do not fit | The job would continue with a model of other data. Integer sums would be wrong. |
| A worker commits a unit in several pushes | The log's only commit point is one record for each unit, which exactly-once and the history check rely on. |
| A resume divides the remaining units | It is correct, and the smallest of these. It needs a change of the unit-to-row mapping in a running job, which the log, snapshots and `commits.tsv` lack. |

The job loses no commit, and its error names the remedy. But that remedy, a smaller `--unit-size`, starts a new job.
