# A cold start of dcn is up to 4.5% above sequential training

- **Status:** open
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** `benchmarks/quality/deep/compare`
- **Test:** `tests/cluster/models/test_dcn_quality.py::test_dcn_meets_its_quality_target` (a long test)
- **Known issue:** On 2M rows whose labels depend on three fields at once, a cold start of `dcn` has a log-loss 2% to 4.5% above sequential training's, and a warm start up to 0.7%. Two runs of one command can differ by 3%. No search chooses its rates.

The target is 0.2%. [The measurements](../dcn-baseline.md#against-the-reference) are single runs at 250 rounds.

**Tried:** [the rates, damping, decay, initial values and rounds](../dcn-baseline.md#defaults) of today's update rule. The best was 1.6% above the reference.

**Cost:** none.
