# One evaluation path

## Problem

A built-in model had log-loss, AUC and calibration, from an array of 131,072 bins in the submitter. A custom model had one mean loss, no
comparison with its `--init-model`, and no copy of its validation rows. Nothing had slices, and a running job showed only its loss.

## What is shared

`protocol/quality.h` has one accumulator, for any number of labels and slices. `evaluate`, the submitter, every worker and the job's state use
it, and `submit/evaluation/quality_report.h` turns it into JSON. The array, its AUC and its deciles are deleted.

| Histogram | Why not, or why |
|---|---|
| A fixed array of 131,072 bins | 4 MiB for each slice, and too large for a commit record |
| A fixed array of 256 bins | All predictions of a weak model fall into a few bins |
| Quantile bins | Two workers' bins do not merge |
| **Occupied bins only, twice as wide whenever there are too many** | Chosen. Any two merge, the result does not depend on the order, and small inputs are exact. |

These were compared by reasoning; only the last was built.

## Who scores

The first plan was that workers score every model. That was dropped for built-in models, without a trial. The submitter already fetches only
the rows that the examples need, and scores on all cores while the servers export. Workers would add clocks before the export, could not
be given another `--validation` once the job is sealed, and would lose the paired comparison with `--init-model`.

Only a custom job's workers have its network, so they commit histograms. A validation unit's histogram is in its commit record, and thus counts exactly once.

## During the pass

A histogram takes up to 4 KB, against about 50 bytes for the rest of a commit record. Keeping histograms out of the log would have needed a second
channel that a failover clears. Instead about 512 units of a job are sampled, by a hash of their index, so a job logs at most 2 MB of them.
The first version measured whole runs that start at a sampled unit, which leaves a job with long runs only a few measurements. A run now measures the share of its rows
that each sampled unit stands for.

## The custom model's `--init-model`

| Option | Verdict |
|---|---|
| Score it in clocks before the training | Needs a barrier, and shifts every clock that the ramp, the windows and users' schedules count |
| Compare with the loss in its own report | Other rows, so drift looks like a regression |
| Keep it on the servers | Doubles their memory |
| **Repeat the validation clocks, and answer their pulls from the worker's copy of the model** | Chosen. A worker's program does not change. |

The first version did that in every warm start, and failed a test of 0.4.0's promise that validation units read the final model. A program that
saves its validation predictions would have mixed two models without an error. The repeated clocks therefore need `--max-regression`, or a model whose job called
`set_predictions`, which no such program does.

The costs: the model may have at most 1 GiB, and the comparison is of two means. Its margin is 6 x sqrt(constant's loss / rows), which is 0.012 for
100,000 rows at a loss of 0.4, so it catches a ruined model and not a slightly worse one.

## Measurements

A loaded, shared machine; an `lr` model and synthetic Criteo rows, sliced by a column with 24 values. The reference is scikit-learn 1.9 on the output of `predict`.

| Difference in AUC | 1,000 rows | 1M rows |
|---|---|---|
| `evaluate` | 1e-16 | -4e-8 |
| Its worst slice | 1e-16 | 4e-6 |
| 256 bins, as from workers (the same binning in NumPy) | | -8e-5 |
| 64 bins, as for their slices (likewise) | | -1.1e-3 |

The log-loss differed by under 1e-9.

| CPU seconds, three runs | 1,000 rows | 1M rows |
|---|---|---|
| `predict` of 0.4.0 | 0.09 to 0.10 | 1.37 to 1.39 |
| `predict` | 0.08 to 0.10 | 1.44 to 2.00 |
| `predict --keep-columns` | 0.11 | 4.6 to 4.8 |
| `evaluate` | 0.07 to 0.09 | 1.46 to 1.99 |
| `evaluate --slice-by` | 0.11 to 0.13 | 5.4 to 6.4 |

Kept columns bypass the vectorized Criteo parser, which probably explains the factor of three. That was not optimized.

In a pass of `lr` over 10M rows, which measured 2M of them, `perf` found 1.5% of all processes' samples in the progressive figures. That cost
does not grow with the job. Three alternating runs took 6% to 10% longer than a build from before this change, which also lacked other changes; [an idle machine shows 5%](small-rows-after-the-deep-model.md).
