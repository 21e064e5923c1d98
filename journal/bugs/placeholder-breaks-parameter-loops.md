# An embedding's empty parameter breaks loops over parameters

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the fixes to clients
- **Test:** `tests/cluster/clients/test_frozen_embedding.py::test_loops_over_parameters_include_the_rows`

Programs of 0.3.0 failed with [the parameter that freezes an embedding](frozen-embedding-is-trained.md). It was empty, so the maximum in `clip_grad_norm_`
raised and a mean in a penalty was NaN. It was also missing from `state_dict()`, where programs look up the names of `named_parameters()`. No release had this bug.

**Fix:** it is an ordinary parameter with 2 × 256 values. Each unit starts with zeros and no gradient, so it adds nothing to a penalty or a norm.
It first had one value, whose `std()` is NaN and raises in `backward`.
`load_state_dict` does not require it.

**Cost:** `state_dict()` has one more entry for each embedding, and an initializer that loops over all parameters draws four more random numbers for each.

**In 0.5.0:** the rows are [an ordinary parameter](../embedding-parameter.md). Loops over parameters include them.
