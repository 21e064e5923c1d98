# Review of the changes to `dcn` and the gate for 0.6.0

An independent review of `f1e61f1c..f3fee6d7`, with real processes and synthetic logs of 5,000 to 600,000 rows, on four cores of a loaded machine with VNNI. "Before" is `f1e61f1c`.
The verdicts are model-labelled; those on changed tests are in [their own entry](loosened-tests.md).

## Found

[An empty flag was predicted as a set one](bugs/filled-field-loses-its-empty-cells.md) in three kinds of input. That is fixed.

A weaker case remains. If 1.5% of 200,000 rows have an empty flag and never click, and the others do so at 3.4%, the sample has too few of them to show it.
They are predicted at 3.2% to 3.4%, against 2.0% to 2.3% before (two seeds). A learnt offset for each field's empty cells would remove the planner's guess, but changes the dense table.

## 8-bit forward products

The held-out log-loss of the default precision, relative to `float32`. Four seeds unless stated, and three for lists. One seed of each row except lists and rare clicks ran with the final scale for each 64 values, and the others with one for each 256.

| Input or shape | Range |
|---|---|
| Real columns: log-normal with a sigma of 3, Cauchy, values near 0.001, and timestamps | -0.15% to +0.16% |
| Lists of up to 400 elements | -0.34% to -0.13% |
| 300 fields | -0.17% to -0.04% |
| `--hidden-units 7,1000` | -0.21% to +0.20% |
| `--embedding-dimension 1`; 100 with `--cross-rank 3` | -0.19% to +0.08% |
| `--cross-layers 8 --cross-rank 257` | -0.23% to +0.07% |
| `--cross-layers 0 --hidden-units 1` | -0.27% to +0.92% |
| LIBSVM with log-normal values; 10 seeds | -0.97% to +1.56%, with a mean of +0.14% |
| About 0.25% clicks; 9 seeds | -0.40% to +0.41% |

No job crashed or was rejected. Seeds 4 to 9 of the last two rows also ran on 0.5.0, which was as good on LIBSVM, and 0.8% to 3.7% worse on the rare label.
These jobs are too small to resolve the 0.03% of [the fleet's runs](dcn-vnni.md).

## Other trials without a find

| Trial | Result |
|---|---|
| Models of `f1e61f1c` in the shapes above, and a model of 0.5.0, on the new `predict` | Identical predictions |
| `predict`, `spotps.torch` and the reported validation loss, with 30% empty cells and balanced labels: cold, with admission, and from 0.5.0 | They agree within 2e-7. |
| Three nights whose `--negative-sampling-rate` crosses the threshold for balancing, each way, or that start from a model of 0.5.0; three seeds | All pass. The last night's loss is at most 0.02% above that before. |
| Input sorted by country and then by campaign, which might resemble a drift; 12 logs | All are shuffled, as before. |
| A local gzip file whose empty cells start halfway | As good as before, since it is converted before it is sampled |
| Ten custom warm starts with 50 to 20,000 validation rows, other click rates or other effects, with predictions and with only a loss | Six pass. The four rejected models are worse than a constant. |

**Not tried:** `Predictor`, AVX2 processors, a custom model above 1 GiB, a custom loss other than the log-loss, and the planner's concurrent hashing, which was only read.
