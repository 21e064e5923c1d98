# Bounded influence, and a gate with three results

## The problem

Six open bugs had two causes. One feature value or row weight could move a model without limit, and the planner guessed from its sample which small values were
rounding residue. The gate rejected only a model that was significantly worse, so anything that widened its margin or weakened the training made it pass.
Each earlier fix added a case: [residue](bugs/scaled-residue-gets-huge-weight.md) had five thresholds, and the search kept rates high so that corrupt labels would do visible damage.

[An independent review](review-of-models-0.5.0.md) later narrowed the resets and the weight limits, and weighted the check of the labels. What follows is the first version.

## Value ranges

A model stores a range for each real feature, and training and scoring both clamp to it. Residue then needs no classification: it is learnt like any column, and a later
ordinary value counts as the largest trained one.

| Option | Outcome |
|---|---|
| Workers report exact ranges with each commit | Not built. It needs per-key state in the log, and one outlier would widen a range for ever. |
| The sample's ranges, applied only when scoring | Not built. A value beyond the sample would be trained as one number and scored as another. |
| The sample's ranges, applied in training too | Chosen. The stored range is the trained one by construction. |

The cost is that a magnitude which the sample lacks is not learnt. With rows from across the input, about one value in the sample's size is affected. But a large remote compressed file is
sampled only from its start, so a column that grows throughout one such file is cut off. That case was not measured.

A listed feature has one scale for the whole job. A scale for each run would scale up a stretch of residue, and the later values would meet that weight.
LIBSVM has any number of real keys, so only 4,096 are listed, and the others share one limit and keep the scale of their run.

A warm start cannot simply take the union of the ranges. A weight of 1e12 for residue would then meet values of 1, and AdaGrad's steps of 0.1 would never undo it. Widening by a fixed factor
each night would take 20 nights for that case. So a feature whose unit has changed, in either direction, starts from a row of zeros; the others take the union.
After changes by 1e12, 1e-12 and 100, the warm start's loss is at most 0.5% above a cold start's.

## Row weights

AdaGrad takes one full step for a huge weight, and then freezes the row's keys, the intercept included. SGD takes a huge step. Refusing such input was considered, but most jobs with one huge weight
already gave sound models. Training therefore limits a row to 1/16 of the squared weights, which are what the accumulators add up. Any class of 16 heavy rows in the sample keeps its weights.

A separate limit for each label would be biased: of 30 heavy rows, 6 clicks would be limited and 24 others not. One absolute limit would not restrain a click under negative sampling.
So the limit is one ratio to each label's typical weight.

## The gate

Earlier attempts [judged the model by the light rows](bugs/dominant-row-hides-ruined-model.md), which are a biased sample. `inconclusive` assumes nothing. A threshold on the effective row count alone would refuse small
jobs, and miss one click that outweighs the other clicks. So the result needs weights that quadruple the variance within a label, and a margin that includes a 10% higher loss.
In 1,000 seeded trials with log-normal weights of up to 8 in standard deviation, an inverted model never passed.

The check of the labels regresses them on the previous model's scores. Comparing that model's loss with the constant's would reject a change of the click rate or of the ratings' scale; the slope
ignores the first, and its significance survives the second. It uses the prefetch of the validation, so the submitter does not read the model's files.
`lr` and `fm` no longer inherit searched rates, which they did only to make corrupt labels visible.

## Quality against 0.4.0

The change in held-out log-loss on generated clicks with four Zipf-distributed fields; one run each, which is deterministic at these sizes. Later sizes are warm starts.

| Input | Rows | `lr` | `fm` |
|---|---|---|---|
| Categorical | 200,000, then 4 x 300 | +0.00% | -0.00% |
| | 200,000, then 4 x 3,000 | -0.02% | -0.02% |
| | 200,000, then 3 x 30,000 | +0.02% | +0.02% |
| Normal columns of 1e-3, 1 and 1e4 | 100,000 | -0.00% | +0.00% |
| | 3 x 30,000 | +0.00% | +0.02% |
| Log-normal columns | 100,000 | +0.00% | -0.02% |
| | 3 x 30,000 | +0.01% | +0.00% |
| Pareto(1.1) weights, unweighted loss | 100,000 | +0.16% | +0.15% |
| | 3 x 20,000 | +0.16% | +0.12% |

`benchmarks/quality/run --suite planted --against` gave -0.01% to +0.02% for `lr` on `dense`, `mixed_scales`, `documents`, `embeddings` and `prices`, and -0.00% for `fm` on the first two.
In 1.5M rows, a weight of 1e9 and a value of 1e12 outside the sample changed the loss by -0.02% with AdaGrad and -0.15% with SGD.

Six million synthetic rows with real values took 22.1, 19.3 and 22.9 CPU-seconds on a busy machine, against 0.4.0's 22.9, 18.5 and 21.2. Since then, a value that every range contains skips its lookup.
Rows without values are not clamped at all.

## Size

The residue heuristics and the inheritance of rates were about 360 lines. The ranges, the limits, the third result and the check of the labels are new functions, and together about 360 lines longer than what they replace.
