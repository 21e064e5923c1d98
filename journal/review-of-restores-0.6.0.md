# Review of restores and upgrades for 0.6.0

A reviewer who had not written f06e2ba5, e41415e0, 2e5bdc0e, 2d283eb0 and b8077599 ran them as separate processes on one machine, with synthetic data and a mock store.

## Changed tests

These verdicts are model-labelled: a language model made them from the diffs, and no person has checked them.

| Test | Change | Verdict |
|---|---|---|
| `test_custom_job_is_restored_only_unchanged` | The unchanged case passes `--restore`. | Weaker, and repaired. That option skips the comparison of `--worker-command`, so a comparison that always failed would have passed. The case now first requires the refusal that follows all checks. |
| `test_open_windows_and_unadmitted_keys_are_restored` | Passes `--restore`. | As strict. Its assertions are unchanged, and concern the restored state. |
| The simulated operator | Replaces a job in one request, and starts workers after it. | As strict. The checkers, probabilities and limits are unchanged, and a refused replacement is a new violation. `start_next_job` still starts workers before a job. |
| `test_job_moves_without_its_old_output` (from e41415e0) | Counts only the submitter's requests, without exceptions. | Stricter for the submitter. Other processes may now try the old output, but are denied, so the job still cannot depend on it. |
| `stall_job` (from e41415e0) | Starts no worker if `snapshot_count` is 0. | As strict. That worker was killed at once. |

## Found

| Finding | Result |
|---|---|
| Two submitters can leave no usable snapshot. | [Fixed](bugs/two-submitters-destroy-snapshots.md) |
| A moved job reads converted files from the old output. | [Fixed](bugs/moved-job-keeps-old-conversions.md) |
| A restored job stays paused after its predecessor's publication. | [Fixed](bugs/paused-duplicate-outlives-publication.md) |
| With a bucket, `train --restore` cannot tell the job that it has replaced from one on another cluster. A cancellation then leaves the restored snapshot, and the next command restores it after a new job's checks. 0.5.0 removed it. | Unchanged |
| A custom job without the comparison with `--init-model` does not resume while that model is unreadable, unless `--max-regression inf` is passed. 0.5.0 resumed. | Unchanged: an error does not show whether the comparison applies. |

## Tried without another finding

- About 150 rounds of one or two simultaneous `--restore` commands beside a queued job, while the old submitters wrote snapshots every 0.05 or 0.3 s. In most, the active coordinator
  was killed or paused, or a submitter was killed. The job was `running` after each round, and the queued one never came between.
- `--restore` while the old submitter writes the parts or the report: it exits with 5, and the restored job publishes.
- A role without `s3:DeleteObject` restores and publishes, as in 0.5.0.
- From 0.5.0: `train` with `lr`, `fm` and `dcn`, resumed and restored; a standing cluster with a running, sealed or restored job; a paused warm start; a custom warm start; a custom job that then moves.
  Its models and snapshots give the same predictions, and its published commands exit with 0.
- 0.5.0's `train` refuses an upgraded `cluster/` and changes no file. Its coordinators never became active on an upgraded cluster within 20 s, and the current release then finished with exact sums.
  One of the three exits with 1, and `status` suggests `spotps recover --lost`. That command refuses. Neither it, 26 restarts, nor a mix of both releases lost a commit.
- 0.5.0 refuses a current model. It calls a current snapshot corrupt, so without `cluster/` it starts from the beginning.

A second reader found the added assertion of `test_custom_job_is_restored_only_unchanged` as strict as the original: its refusal follows the comparison of the worker command (model-labelled).
