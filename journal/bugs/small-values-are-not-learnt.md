# A real column with small values is not learnt

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of the built-in models
- **Test:** `tests/cluster/models/test_feature_values.py::test_scaling_a_real_column_does_not_change_the_loss`

A column with values near 1e-6 added nothing to the model: log-loss 0.535 instead of 0.421. A run scales a key
up by at most its count in that run, because a few small values say little about the others.

The planner now lists the keys that have at least 32 values in its sample, with a root mean square far below
the input's scale, and runs may scale those up as far as the sample shows. Lifting the limit for every key was
not chosen: a column that is nearly 0 in its first units would get a huge weight. The list has the 1,024 most
frequent such keys, and the test covers `lr` and `fm` from 1e-12 to 1e18. At 1e-11, the log-loss on 1.2M rows fell from 0.523 to 0.456.

**The rest seemed to have no fix** that does not [ruin models whose column holds rounding residue](scaled-residue-gets-huge-weight.md), which is worse. A count times 1e-12 has the same bytes
as rescaled residue, and a feature times 2.4e-16 the same as its product with `sin(2 * pi)`. The first reading of each needs a weight of 1e12 or more, and the second one near 0.

**Cost:** two added fields of `TrainingSettings`, of at most 12 KiB, and the planning that the other bug lists.

**Final fix:** [the general rule](../bounded-influence.md) replaces the above. Each frequent real feature is scaled by its own root mean square, down to 1e-17, below which a float32 accumulator underflows.
