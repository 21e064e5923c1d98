# Several labels, sequences and mean pooling

## Problem

A row had one label, a list had no order and no mean, and a PyTorch module pulled every field. A ranking team needs clicks and conversions
in one model, where most rows lack the conversion, and a user history that shares the items' embeddings.

## Where further labels go

These were compared by reasoning; only the last was built.

| Option | Why not, or why |
|---|---|
| Labels as features with reserved keys | They would need no change in the readers, but any consumer that forgot to remove them would train on the label |
| `labels` with a stride, and NaN for a missing one | The planner, the search and `lr` index `labels` by row in dozens of places, and a NaN would spread silently |
| **`labels` stays the first label, and 0 if missing; `all_labels` has all, with NaN** | Code for one label is unchanged. The planner's `lr` search, which only chooses the order and the weights' scale, sees a missing first label as 0. |

The public `Examples` takes the other option, so that a worker that was written for one label fails on the shape instead of training on zeros.

A binary block has as many labels as the footer's schema, so the format needed no new version. Release 0.4.0 cannot read such a file.
Release 0.4.0 accepted a label whose name has a comma, so a header with that whole name takes precedence over the split. The first version of
that rule compared the option with the model's first label only, and so took `--label-column click` for "click,conversion". A test found it.

The gate judges each label by itself, because the sum of the losses hides a rare label. The job's totals have only the first label, so the
checks for a constant or missing label use the progressive histograms.

## The last layer of `dcn`

Muon orthogonalizes the last layer's rows against each other, and gives a rare label's row a full step. I guessed that this would hurt, and
tried one block for each output. It made no difference, so the layer stays one matrix.

Held-out log-loss on 1M synthetic rows with 10 columns, `--hidden-units 128,64 --cross-layers 2 --cross-rank 16`, one run for each seed.
The two labels share part of their effects.

| Rows with a conversion | Model | Click | Conversion |
|---|---|---|---|
| 225,000 | A model for each label | 0.4370 | 0.5403 |
| | One matrix, 3 runs | 0.4370, 0.4372, 0.4373 | 0.5385, 0.5390, 0.5395 |
| | A block for each output, 2 runs | 0.4369, 0.4370 | 0.5391, 0.5389 |
| 5,650 | A model for each label | 0.4370 | 0.6192 |
| | One matrix, 3 runs | 0.4370, 0.4370, 0.4370 | 0.6147, 0.6147, 0.6150 |
| | A block for each output, 2 runs | 0.4371, 0.4370 | 0.6169, 0.6141 |

## Mean pooling

The encoder gives each element the value `1 / n`, so `lr`, `fm`, `FieldEmbedding` and binary files need to know nothing. Pooling in each model
instead would have made `lr` read fields. Two places take a value for a measurement, and had to be told: `dcn`, which compresses values, and
the value ranges, which would have clamped an item to the largest `1 / n` of its sample, even in another column of its table.

It matters most to `fm`. On 500,000 rows of the example, whose constant has 0.621, `fm` had a click log-loss of 0.616 with the history summed
and 0.484 with its mean; without the shared table, 0.513 and 0.480 (single runs). The default stays `sum`, as for every earlier list.

A sequence is a list that the encoder cuts to its last elements. Every reader already kept the order.

## The example's rates

With the default rate of a custom job, which falls with the features of the whole row, the example's click log-loss after 30,000 rows was
0.611, against 0.626 for a constant and 0.482 for `dcn`. It learns items only through products of two rows. With 0.3 it was 0.470, and with 1, 0.468
(single runs). The default does not know which fields a table serves.

## Cost

All on a loaded machine. Reading is `input_speed` on one core, as the least of 15 passes.

| Input | ns per row |
|---|---|
| CSV, 1M rows, 10 columns: one label; two | 144; 171 |
| The example's Parquet, 10,000 rows: plain lists; `max_length` and `mean`; also two labels | 335; 323; 371 |
| The same, 500,000 rows | 268; 289; 316 |

With one label, `input_speed` runs 0.3% to 0.6% more instructions than before on CSV, binary input and Parquet, planning included (cachegrind), and has the same keys.
For a CSV row of 10 columns that is about 15 of 1,350. `dcn` took 14.8 s for two labels and 14.6 s for one on the rows above (single runs).

| CPU microseconds, least of 20 calls, with histories of 25 | 1 row | 100 | 10,000 |
|---|---|---|---|
| `Predictor` of the example's `dcn` | 16 | 843 | 94,800 |
| `spotps.torch.Predictor` of its own network | 399 | 1,423 | 100,100 |
| Of these, `Featurizer.encode` | 13 | 588 | 76,800 |
| `SequenceEmbedding` | 75 | 110 | 3,922 |
| `make_real_tensor` | 33 | 37 | 557 |
| `make_label_tensors` | 23 | 17 | 85 |

Encoding dominates: a request repeats the user's history in each candidate's row, at about 0.3 us for each element.
