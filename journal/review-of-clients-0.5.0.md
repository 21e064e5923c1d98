# Review of the clients and of `dcn` for 0.5.0

An independent test of [the embedding's parameter](embedding-parameter.md), [the private copy of a model](private-model-copy.md) and `--model dcn`.
All data is synthetic, except three public samples. Times are from 4 cores of a busy machine.

## PyTorch

32 training loops ran on PyTorch 2.13, and 29 of them on 1.13, against `torch.nn.Embedding`. Most use attention over 10,000 IDs, so the parameter grows. They cover
micro-batches, autocast, `GradScaler`, both kinds of checkpoint, clipping, penalties, adversarial and second-order passes, hooks, threads and `torch.compile`.
One, with 30,000 lookups, was only run. Another, `backward(inputs=...)` across a growth, raises as documented, though 0.4.0 ran it. The others push the reference's gradient.

| Find | Fix |
|---|---|
| Each lookup allocated a gradient of the whole parameter and sorted all keys, so the cost was quadratic. | Lookups form a chain that adds to one gradient, and the sorted keys are kept. |
| A lookup that no pass reached was stored. A recomputed one (`use_reentrant=False`) counted twice for admission. | A lookup counts once a pass reaches it. |
| A square root in a penalty gave the spare rows NaN, which clipping spread. | Spare rows get no gradient. |
| `Dense` did not train a user's parameter named `table_rows`. | The owning module identifies the rows. |
| A shallow copy of an embedding shared its parameter. | It is refused. |
| A long text row gave a unit of one row, on which `BatchNorm` raises. | In such a unit it uses its running statistics. |

Units of several times the longest row would also avoid the last one, but one row of 1 MB would then leave a file of 10 MB with three updates.

CPU milliseconds of one unit's lookups and backward pass, without other layers, on PyTorch 1.13. Each is the best of five units, in two alternating runs, before the fix of the spare rows.

| Lookups | 0.4.0 | Before the review | After |
|---|---|---|---|
| 64 IDs | 2.2, 1.9 | 2.3, 2.1 | 1.9, 2.0 |
| 12 tables, 256 IDs each | 13, 14 | 13, 16 | 17, 19 |
| 50,000 IDs | 77, 74 | 94, 90 | 84, 86 |
| 25,600 IDs, then 512 | 15, 14 | 25, 25 | 18, 20 |
| 26 times 2,048 IDs of one table | 47, 43 | 254, 266 | 105, 129 |
| 200 times 256 IDs of one table | 135, 138 | 1,654, 1,776 | 275, 326 |

So many lookups of one table still cost over twice as much as in 0.4.0, mostly for growth and the index of keys.
0.4.0's `examples/deepfm.py` on 300,000 rows and PyTorch 2.13 took 13.3, 13.3 and 13.5 s with 0.4.0, and 13.4, 12.8 and 10.7 s now. Its log-loss was 0.5156 and 0.5157.

### The gap that remains

[A pass with `inputs=`](bugs/selected-inputs-miss-lookup-before-growth.md) whose loss uses only lookups from before a growth runs no code of spotps. These options were considered and not built.

| Option | Objection |
|---|---|
| Keep one accumulator across a growth | Autograd checks direct uses against its shape, so every penalty would raise in a large unit. Penalties are far more common. |
| Raise at the unit's end if those lookups got no gradient | A loop that skips `backward()` for a NaN loss looks the same. A plain pass would also hide a later one with `inputs=`. |
| A parameter as large as a push may be | Clipping and penalties would read 240 MiB for each embedding. |
| Wrap autograd's engine | It would change PyTorch for the whole process, through a private name. |

The unit pushes what PyTorch holds, but `torch.nn.Embedding` would hold a gradient, so the bug stays open. One first lookup of all IDs avoids it.

### The entry in `state_dict()`

Keeping it is right. Every PyTorch parameter has one, 0.4.0 had one, and a strict load into a module without a `torch.nn.Embedding` fails in the same way.
The entry has the last unit's rows, which loading ignores.

### Replaced tests

| Test | Verdict |
|---|---|
| Random sequences in `test_row_gradients.py` | Stricter: scaling and clipping must now match too. The cases of sign bits had no other subject. |
| Their matrix of dtypes | Was not replaced. `test_penalty_gives_spare_rows_no_gradient` now has three dtypes. |
| Centering leaves an embedding trained; an assigned gradient is refused | Rightly deleted, since both changes must now reach the rows. Assignment is in the sequences. |
| The placeholder's finite gradient under a square root and a standard deviation | Weaker: its replacement took one norm of the whole parameter, and missed the NaN above. The same new test covers it. A mean over the parameter now includes its spare rows. |
| A strict load without the embedding | Rightly a comparison with `torch.nn.Embedding`. |
| The clipped gradient of a `FieldEmbedding` | It assumed one unit, and failed once `add` tables had small units again. It now sets `--unit-size`. |

## Loaded models

Nothing failed. Models and pickles of 0.1.0 to 0.4.0 load, and those of 0.2.0 and later, which had a `Predictor`, give its prediction. A copy in a file survives a fork and the deletion of the model and of `$TMPDIR`.
A full, missing or limited `$TMPDIR` gives an error that names it. Records are read-only. `ModelTable.values` is writable as in 0.4.0, and no `Predictor` reads it.

## `dcn`

About 85 configurations ran before and after training in bfloat16 was added. One find was serious: one row with a list of 20,000 elements raised the held-out log-loss
from 0.3749 to 0.3911, where a constant has 0.3986. Long lists are now averaged, and that file gives 0.3748.

| Area | Result |
|---|---|
| CSV, synthetic Criteo rows, LIBSVM, libffm, Parquet, converted input, the three samples, 1 to 300 rows | Trained, or rejected as worse than a constant |
| A tenth of the non-clicks of 500,000 rows, three seeds | Predicted/actual clicks 0.993 to 1.005 |
| Values of 1e19; a weight of 1e12 | Within the spread of clean runs |
| Warm starts with added, dropped, reordered, crossed or rescaled columns | Improved the model; dropping a strong column was rejected |
| Another shape or model; impossible shapes; flipped or shuffled labels; eight huge rates | Nothing published |
| `predict`, `Predictor`, its pickle and `load_network`, on 14 models | Within 3e-7. The C++ `Predictor` agreed on one row of each of two models. |
| Admission, expiry, `export --since` | The difference reproduces the new export |
| Kills of a worker, three servers, a coordinator and `train`, with AMX and AVX2 workers | Replicas matched six times; log-loss 0.47564, against 0.47539 without faults |
| An installed wheel | Trains from Parquet and predicts with its own oneDNN, also beside both PyTorch versions |

Minor finds:

- Cold jobs of 60,000 rows predicted 0.92 to 0.98 of the clicks on four inputs, where `lr` had 0.95 to 1.00. Their log-loss varies by 1% between runs.
- A diverged job exits with status 1, 3 or 4, depending on which check sees it first.
- A network whose units have all died is published with an AUC of 0.5, since it is no worse than a constant. This happened once, with `--hidden-units 7,3`.

Not tried: CUDA, S3, several machines, and quality against the sequential reference.
