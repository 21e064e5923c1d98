# An embedding's rows are an ordinary parameter

## Problem

A placeholder parameter stood for the rows, and the sign bits of its gradient's zeros recorded which backward passes to push. `grad.data.zero_()` and noise defeated that record,
and clipping never reached the rows. `Embedding` learns its IDs during the forward pass, so the parameter's size is unknown when the unit starts.

## Options

| Option | Result |
|---|---|
| Give the IDs to `train_unit` | Breaks lookups inside `forward`. Not built. |
| A new parameter for each lookup | An optimizer or list that was made earlier misses it, so its `zero_grad` would silently do nothing. Not built. |
| A huge parameter with a sparse gradient | `clip_grad_norm_` and penalties need a dense one. Not built. |
| A fixed pool of parameters, filled in turn | Loops over parameters meet empty tensors without gradients. Not built. |
| One parameter with spare rows, which grows | Chosen. |

The tests compare 400 random sequences of operations with `torch.nn.Embedding`, half of them with growth, on PyTorch 1.13 and 2.13.

## One accumulator

Autograd's accumulator node keeps the shape that the parameter had when the node was made. 0.5.0 made a new node for each growth, so
[hooks ran for each](bugs/gradient-hook-clips-each-growth.md), and [`inputs=` selected only the last](bugs/selected-inputs-miss-lookup-before-growth.md).

| Option | Result |
|---|---|
| No growth: a parameter as large as a push | Clipping would read 240 MiB for each embedding. Not built. |
| No growth: a size learnt from earlier units | A unit with more IDs would have to be refused. Not built. |
| One accumulator, and a hook that changes the gradient's shape | Chosen. |

Autograd checks a node's results before it runs the node's hooks. So one node stands before the accumulator, with an output for each doubling of the size, and its hook replaces a
placeholder of the first shape with the padded sum. A penalty's gradient must take that node too, which earlier reviews took for impossible. During a unit the parameter therefore has a
class whose `__torch_function__` hands operators a view from that node.

The parameter's shape still changes. A gradient or a penalty that was saved before a growth raises, as in 0.5.0. An `autograd.Function` bypasses `__torch_function__`, so one
that is given a parameter that grew between lookups [now raises](bugs/custom-function-refuses-grown-rows.md).

| Median CPU ms of a unit; PyTorch 2.13, 3 cores of a busy machine, alternating runs | 0.5.0 | Now |
|---|---|---|
| 26 lookups of 512 IDs in one `Embedding`, which grows | 35.5, 39.4, 34.3 | 37.8, 30.7, 37.6 |
| `FieldEmbedding` and a `Dense` of 250,000 weights, 1,000 rows | 32.3, 29.8, 32.3 | 30.7, 32.0, 31.9 |

## Tracing

A lookup runs in NumPy, so `torch.jit.trace` and `make_fx` stored its rows as constants. Both are refused now; scripting and `torch.export` already failed.
`torch.compile` failed inside `ModelTable.lookup`, and now runs lookups eagerly.

## Units of small inputs

A custom job had at least 250 clocks, so 400 rows gave units of one row, which `BatchNorm` refuses. If a table takes gradients, a default unit now averages at least 32 rows, which changes jobs below 8,000 rows
for each partition. Applied to all custom jobs, it enlarged the units of a counting job with 128 partitions, which then missed its reassignment deadline.

## Measurements

`examples/deepfm.py` on synthetic rows, with 50,000 held out; 4 cores of a busy machine; alternating runs.

| | 0.4.0 | Parameter |
|---|---|---|
| 500,000 rows: log-loss | 0.50987, 0.50987, 0.51009 | 0.50978, 0.50996, 0.51002 |
| 500,000 rows: seconds, PyTorch 1.13 | 24.7, 22.1, 25.3 | 27.5, 23.7, 22.6 |
| Median CPU ms of a unit, PyTorch 1.13 | 44.9, 37.0, 40.2 | 39.5, 37.5, 43.0 |
| The same, PyTorch 2.13 | 9.7, 10.1, 10.3 | 9.4, 10.0, 9.7 |
| 3,000 rows: log-loss and seconds (one run) | 0.55702, 18 | 0.55644, 9 |
| 400 rows: log-loss and seconds | 0.55996, 102 to 142 | 0.56016, 10 to 11 |

The best constant has 0.56231. With 400 rows most of the time went to validation units, which have the size of the training units.
