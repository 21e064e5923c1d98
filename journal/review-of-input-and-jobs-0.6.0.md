# Review of the fixes to input and jobs in 0.6.0

An independent test of 1eedd522 and 7257aee2 on real processes, against 0.5.0. The data was synthetic, and all processes shared three cores of a loaded machine.

## Regressions

| Regression | Result |
|---|---|
| [One `3,4` among whole numbers ends a job](bugs/rare-formatted-cell-ends-job.md) | The refusal is undone, so [the older bug](bugs/input-limits-of-the-sample.md) is open again. |
| [URLs without a version are read serially](bugs/url-verification-serializes-requests.md) | Fixed |

## The cost of verifying URLs

`train` with two workers read copies of one file from a loopback server that sends no version and delays each response by 20 ms. It used 7 of 19 columns, which are about a tenth of the Parquet bytes.
Times are of the whole command, with alternating releases. "Fetched" is a multiple of the input's size, of which the submitter's two downloads are 2.

| Input | Release | Seconds | Requests | Fetched |
|---|---|---|---|---|
| Parquet, 255 MB | 0.5.0 | 2.6, 2.9, 3.1 | 504 | 2.11 |
| | Before the fix | 5.2, 4.9, 4.9 | 1,079 | 2.15 |
| | After | 2.6, 3.1, 2.7 | 603 | 2.15 |
| Shuffled CSV, 263 MB | 0.5.0 | 2.8, 3.2, 4.0 | 755 | 3.75 |
| | Before the fix | 7.0, 7.1, 7.7 | 1,561 | 3.80 |
| | After | 2.5, 3.1, 3.0 | 774 | 3.80 |
| Parquet, 9.6 GB, one run | 0.5.0 | 30 | 14,675 | 2.07 |
| | Before the fix | 86 | 31,289 | 3.01 |
| | After | 30 | 7,231 | 3.01 |
| Shuffled CSV, 6.6 GB, one run | 0.5.0 | 29 | 7,676 | 3.04 |
| | Before the fix | 52 | 14,099 | 3.42 |
| | After | 31 | 7,706 | 3.42 |

The bytes remain a cost: at 9.6 GB a segment spans the unused Parquet columns, so the workers fetch the whole input, not 7% of it.
Segments grow with the input and a shuffled unit's ranges need not, so hundreds of gigabytes may be fetched several times. That was not measured.

## What held

| Case | Result |
|---|---|
| Three queued `dcn` jobs with 300,000 validation rows and two staying workers. The first submitter is killed while its job runs, and restarted at once or after the seal; or it is killed with the coordinator at the export. | All publish with the full row counts, and no worker exits or warns. |
| Unfinished jobs of 0.5.0: a URL without a version (running and sealed), and Criteo with the label `clk` as local gzip, as gzip in a bucket with a seekable copy, and converted | Each resumes with the full row count, and two warm starts follow. |
| Criteo conversions of 0.5.0 beside those of 0.6.0, and either beside text | Accepted |
| `train` of 0.5.0, killed; 0.6.0 with and without `--restore`, killed; `--restore` of 0.5.0; 0.6.0 | 0.5.0 refuses. The job ends with the sums of an undisturbed run. |
| Criteo headers in one `convert`, and as a model's and `evaluate`'s: none, `label`, `Id` and `Label`, `CLICK`, `target`, a byte order mark, the label last | Accepted as by 0.5.0 |
| A queued command with another `--output` | It sends no request for input while it waits. |

## Changed behaviour that stays

- Two Criteo label names that are not both customary are refused: `clk`, `y`, `is_click`, `#label` or `_c0` beside `click`. They may name different labels. One command cannot mix such files.
- A queued command that waits for the sealed job of an identical command, because the input has changed, repeats its check. If the file is absent at that moment, it exports the model of the earlier contents with status 0,
  as the advice to move the file away says. If the store answers 403, it exits with 1. In both cases 0.5.0 kept waiting.

## Not run

The changes to fleet scoring, to pauses before the export, to snapshots and to `memory.high` were only read, and their own tests were run.
The refusal of over 10,000 parts now has a unit test, `RefusesAFileOfOverTenThousandParts`; no upload of that size was made. [The changed tests](loosened-tests.md#changes-in-1eedd522-and-7257aee2) have their own verdicts.
