# A real column with small values is not learnt

- **Status:** open
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of the built-in models
- **Test:** `tests/cluster/test_feature_values.py::test_scaling_a_real_column_does_not_change_the_loss`
- **Known issue:** A real column whose values are below about 1e-8 is not learnt. Multiply it by a constant first.

A column with values near 1e-6 added nothing to the model: log-loss 0.535 instead of 0.421. A run scales a key
up by at most its count in that run, because a few small values say little about the others.

The planner now lists the keys that have at least 32 values in its sample, with a root mean square far below
the input's scale, and runs may scale those up as far as the sample shows. Lifting the limit for every key was
not chosen: a column that is nearly 0 in its first units would get a huge weight. The list has the 1,024 most
frequent such keys, and the test covers `lr` and `fm` from 1e-8 to 1e18. For smaller scales the fix was undone, because it
[ruined models whose column held rounding residue](scaled-residue-gets-huge-weight.md), which is worse.

**Cost:** two added fields of `TrainingSettings`, of at most 12 KiB, and one more pass over a sample that has
values.
