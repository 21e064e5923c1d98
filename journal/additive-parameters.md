# Intercepts and default embeddings of the deep model

`dcn` needed two kinds of parameter that neither of its optimizers can train: an intercept that [follows a late drift](bugs/dcn-misses-late-drift.md), and the embedding of
[a value that training never saw](bugs/date-column-ruins-next-day.md). Both are now rows of the dense table, to which the servers add a window's pushes unchanged. The worker chooses the steps.

| Where to keep them | Verdict |
|---|---|
| Rows of the dense table with a marked descriptor | Chosen. Every scorer, snapshot and warm start already reads that table. It costs one more dense row in each pull and push, beside about 30 for the default network with 39 fields. |
| Reserved keys of the embeddings | Not built. The rate would be the embeddings', the accumulator would slow it night after night, and admission and expiry would apply. |
| A third table | Not built. Every reader of a model would change. |
| A correction by the submitter, after training | Not built. Snapshots and the workers' validation would lack it. |

## Intercepts

A run's step is its sum of weighted residuals over `8 sqrt(H)`, where `H` is the job's sum of `p (1 - p)`, extrapolated from the worker's recent runs. That is AdaGrad's last step at a rate of 0.125.
With row weights, `H` is [at least the sum of the squared gradients](bugs/dcn-heavy-label-is-rejected.md).
The intercept thus remembers about `8 sqrt(H)` clicks: half of a job of 300 clicks, and 3% of one of 70,000, whose mean prediction it should leave with a noise of 1.6%. The rate was derived so, and not tuned.
A window corrects at most a fifth of an error, since its pushes are one round old. In a shuffled job, which has no drift, the rate falls to 0.

| 500,000 rows whose odds double in the last tenth; seeds 1 to 3 | Predicted over later clicks | Log-loss over the constant's |
|---|---|---|
| `lr` | 0.95; 1.01; 0.95 | 0.898; 0.912; 0.911 |
| Before | 0.75; 0.74; 0.71 | 0.917; 0.932; 0.934 |
| Now | 1.00; 1.02; 0.96 | 0.899; 0.914; 0.913 |

**Wrong guess: that an intercept would also calibrate [a rare label](bugs/rare-label-is-underpredicted.md).**

## Default embeddings

A field's default embedding is the mean over a run's distinct keys, averaged over about five windows. For a constant column it is that column's embedding. In a field of many values, rare keys dominate it, and they are
what a new key resembles. It needs no threshold between the two, and does not change the training, except that keys which are not admitted use it there too.

Dropping fields at random during training was not built: it would remove signal from every job, and only approximate the constant column's embedding.

The rule was checked on a second generator, with Zipf values, an interaction, a date and three versions. Each cell is the log-loss over the constant's, as the mean of three seeds, after three nights of 100,000 rows:

| Scored rows | `lr` | Before | Now |
|---|---|---|---|
| The last night's date | 0.899 | 0.892 | 0.892 |
| The next date | 0.902 | 0.939 | 0.892 |
| That with a new version | 0.905 | 0.940 | 0.890 |

## Cost on the quality sets

2M rows, 3 workers, no revocations. Each cell is the mean excess over the sequential reference for seeds 1 to 3, in percent, from one run each:

| Generator | Cold, before | Cold, now | Warm, before | Warm, now |
|---|---|---|---|---|
| `bursts` | -0.23 | -0.30 | -0.61 | -0.67 |
| `higher-order` | -0.02 | -0.22 | -0.12 | -0.10 |
| `rare-drift` | -0.66 | **+0.13** | -0.86 | **-0.03** |

Every run predicts 0.97 to 1.03 times the reference's clicks. The means meet the target of 0.2%, but **`rare-drift` is worse than before.** The table's gap comes from one earlier run of seed 1 that found a further term.
Yet eight more cold runs of that seed were all 0.1% to 1.3% above their earlier counterparts, and seeds 4 to 6 were 0.2% to 0.5% above; seeds 2 and 3 were 1.0% and 0.1% below.
The cause is unknown. Scoring without the default embeddings gives the same loss, and the layers' layout and initial values are unchanged, which leaves the intercept.
A rate that rises with the square of the job's progress gained 0.15% to 0.3% in three runs, and one that rises with its fourth power gained 0.2% and nothing in two and lost 0.8% in a third. That is too little evidence, so the rate is constant.

A later comparison with 0.5.0 found no loss. It had seeds 1 to 8, 2M rows, one worker and one run each:

| Held-out log-loss over that of 0.5.0, in percent | By seed | Mean |
|---|---|---|
| Now | +0.12; +0.94; -0.88; -0.32; +0.04; +0.74; -0.45; -0.31 | -0.02, with a standard error of 0.22 |
| With the intercept's steps set to 0 | -0.20; -0.35; -0.75; -0.03; +0.09; +0.93; -0.46; -0.02 | -0.10, with one of 0.17 |

Builds differ by about 0.6% on one seed, in either direction, which is more than the suspected loss. That does not exclude a loss of 0.4%, or one that needs several workers.
The intercept raises the predicted clicks from 0.99 to 1.01 of the actual ones to 1.00 to 1.02, which costs under 0.01% of the log-loss.

On `ad-log` with seeds 4 to 6, the log-loss changed by +0.27%, +0.03% and -0.17%. The next hour's predicted clicks went from 0.92, 1.01 and 0.89 to 0.94, 1.10 and 1.01.
Inputs above 2M rows, real data and revocations were not run.
