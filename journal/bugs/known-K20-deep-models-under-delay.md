# Custom deep models miss the quality target under a long delay

- **Status:** partly fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the benchmark of deep models
- **Test:** `tests/cluster/clients/test_deep_model_quality.py::test_deep_model_meets_quality_target_under_delay` (a long test; passes with the default units, and has never run to its end with 1,600 pushes)
- **Known issue:** No search chooses a custom deep model's rates, and its quality with about 1,600 pushes in flight has only been emulated.

At a delay of about 1,640 commits, DeepFM was [0.74% to 0.89% above a sequential run](../dense-optimizer.md),
against a target of 0.5%. The test's `--partitions` gives units of 15 rows, 1.7 million of them. On four shared cores it
committed 8% of them in 16 minutes and was stopped, so it needs a faster machine to meet its timeout. The same rows in units of about 512,
the default, with 46 held in flight and a mean delay of 26, scored 0.4278 against the sequential 0.4264 (+0.33%).

With 3 workers and no revocations, one run of the example on rare embeddings kept 0.833 of the planted gain,
where sequential PyTorch keeps 0.83, so the small case does not show a miss. Factor rates of 0.01, 0.03 and
0.1 kept 0.51, 0.81 and 0.77, so no other default is better there. A search for the rates of a custom model
would be a new feature. `lr` with default units on 400 features per row was not run either; [the bound on its
damping](../amplified-pass.md#short-passes) applies to it.

**Tried:** other constants, in a single-process emulation of the network and the servers' optimizers that is not part of the project. It gives 0.4298 and 0.4278 for
two settings at which clusters had 0.4304 and 0.4277. Single runs on the test's input, at a delay of 1,640 units of 15 rows; the target is 0.4287:

| Change | Log-loss |
|---|---|
| None; a delay of 400; no delay | 0.4298; 0.4289; 0.4276 |
| Factors' damping 2 or 32 instead of 8; weights' damping 32 | 0.4296, 0.4293; 0.4293 |
| Pulls that extrapolate the dense layers by one step | 0.4298 |
| Muon's momentum 0.7 or 0.95 instead of 0.9 | 0.4346, 0.4290 |
| Muon's rate 1.5 or 5 instead of 3 | 0.4341, 0.4284 |
| Embedding rates 0.1 and 0.05 instead of 0.29 and 0.094 | 0.4279 |
| Those with Muon's rate 5; with momentum 0.95 | 0.4266; 0.4255 |

So rates that `--table` accepts meet the target in the emulation. They also gain 1% on an input with 100 times the keys. The defaults were not changed: lower embedding rates
[lose up to 2% on other inputs](../dense-optimizer.md#wrong-guesses), and Muon's rate of 5 passes by less than the emulation's error. Checking that rate on clusters with real data is left to try.

`Dense` now [preconditions linear layers](../custom-preconditioner.md). In an emulation of the full delay, the loss falls from 0.4305 to 0.4279, which meets the target. The long test now has a second case, with the default units and 46 of them held in flight,
which are as many rows. It passed with 0.42683 against the sequential 0.42639 (+0.10%), at a mean delay of 32 units and without revocations. A default job has 1,600 pushes in flight only with far more rows.
That case still has 33 times the units of this one, which took 14 minutes on loaded cores, so it was not run.

**Cost:** one product with blocks of 128 columns for each layer and unit, as much arithmetic as about 40 rows.
