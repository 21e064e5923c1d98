# A cold start of dcn is up to 4.5% above sequential training

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** `benchmarks/quality/deep/compare`
- **Test:** `tests/cluster/models/test_dcn_quality.py::test_dcn_meets_its_quality_target` (a long test)

With plain Muon and 250 rounds, cold starts on 2M rows were [2% to 4.5% above the reference](../dcn-baseline.md#against-the-reference), against a target of 0.2%. No setting of that rule came within 1.6%.

Workers now precondition their gradients, and a job has 500 to 1,000 rounds. [The mean of three seeds](../deep-update-rule.md#the-product-against-the-reference) is below the reference's in every case that was run,
up to 20M rows. Single seeds are still up to 1.5% above it.
