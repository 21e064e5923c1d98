# `dcn` learns little if a few rows have most of the weight

- **Status:** open
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** a review of the deep model's narrow rows
- **Test:** `tests/cluster/models/test_huge_weight.py::test_dcn_learns_as_much_as_lr_if_a_few_rows_have_most_of_the_weight` (expected to fail; 0.512 against 0.447 in one run)
- **Known issue:** With a weight of 10,000 on 0.1% of the rows, `dcn` had an unweighted log-loss of 0.55 to 0.56, where `lr` had 0.506.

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

**Cost:** none.
