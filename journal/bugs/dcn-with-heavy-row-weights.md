# `dcn` learns little if a few rows have most of the weight

- **Status:** partly fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** a review of the deep model's narrow rows
- **Test:** `tests/cluster/models/test_huge_weight.py::test_dcn_is_refused_if_a_few_rows_have_most_of_the_weight`, `tests/cluster/models/test_huge_weight.py::test_dcn_learns_as_much_as_lr_if_a_few_rows_have_most_of_the_weight` (expected to fail; 0.512 against 0.447 in one run)
- **Known issue:** `dcn` overfits a few rows that have most of the weight, so such input is refused without `--publish-inconclusive`. Weights that decay smoothly by 2^30 are not refused, and can make it diverge and fail the gate; 2^10 does no harm.

The network fits the heavy rows, which is what the weights ask for. Of 200,000 Criteo rows, about 200 then have 91% of the weight, and 0.7M dense weights overfit them.
`lr` has no shared layers, and AdaGrad bounds the step of a heavy row, so its rare keys still learn from the light rows. Single runs on those rows, with unweighted held-out rows:

| Change | Log-loss | Predicted clicks over actual |
|---|---|---|
| None | 0.586 | 0.67 |
| `--damping 0.01` | 0.630 | 0.76 |
| `--dense-learning-rate 0.1` | 0.559 | 0.90 |
| `--model lr` | 0.508 | 0.88 |
| Weights limited to 30 in the input | 0.482 | 1.03 |

So the damping, which grows with the square of a weight, is not the cause, and neither are the integer products: float32 did as badly on the first input.

**Not built: a limit of the typical weight times the square root of a round's rows,** which the last row approximates. In an aggregated log, the weight is a count that depends on the label,
so that limit would silently shift the predicted rate of every frequent context. The planner's sample has too few heavy rows to tell the two cases apart. A noisy model fails the gate, and a biased one may pass it.

**Tried: that limit for the dense layers only,** at 16 times the weights' scale, with the full weights for the embeddings, which might then correct the bias. They do not: the two parts minimize different losses,
and move further apart with each epoch. Held-out log-losses of single runs on generated rows, and in parentheses the predicted clicks over the actual ones:

| Weights | Rows | `lr` | `dcn` | The limit for all of it | For the dense layers only |
|---|---|---|---|---|---|
| 10,000 on 0.1% of the rows | 60,000 | 0.447 | 0.499 (0.81) | 0.442 (0.97) | 0.446 (0.97) |
| Pareto(1.1) | 60,000 | 0.457 | 0.482 (0.84) | 0.467 (0.87) | 0.471 (0.87) |
| 500 on sampled easy non-clicks | 55,000 | 0.478 | 0.519 (1.49) | 0.514 (1.46) | 0.513 (1.45) |
| The counts of an aggregated log | 93,000 | 0.398 | 0.405 (0.95) | 0.428 (1.59) | 0.408 (1.34) |
| Those, with 10 epochs | | 0.391 | 0.389 (1.01) | | **0.471 (1.87)** |

**Chosen: the planner refuses such input,** with its effective row count and the remedies. The limit is a 32-fold variance within a label, so negative sampling never causes it. Up to there, the loss stays about as near
to `lr`'s as on any small input. With log-normal weights that raise the variance 1, 8 and 32 times, `dcn` was 1.6%, 3.9% and 4.4% worse on those 60,000 rows; on 200,000 Criteo rows, 8 and 36 times gave 0.7% and 1.0%.
A job with 100,000 effective rows is not refused; that threshold is the size of these inputs, and was not measured by itself. The override is the flag that the validation of an aggregated log already needs.

**Cost:** one pass over the sample's weights.

## Weights that span many orders of magnitude

The refusal misses weights that decay smoothly. With `0.5 ** linspace(30, 0, 100000)` on `draw_clicks(100000, 5)`, the variance ratio is 11. With `--hidden-units 8 --epochs 1`, five of seven runs diverged in the
last steps and failed the gate. The two that passed it have an unweighted log-loss of 0.53, against 0.51 for a constant. With the default layers, one of six failed, and the others had 0.49 to 0.51 without weights.
Ten halvings gave 0.44 in six of six runs, and equal weights 0.42. The cause was not found.
