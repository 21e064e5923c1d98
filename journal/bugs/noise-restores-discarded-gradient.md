# Noise on all gradients restores an embedding's discarded ones

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** a review of the fix for restored gradients
- **Test:** `tests/cluster/clients/test_row_gradients.py::test_noise_restores_no_discarded_backward_pass`

Noise absorbs [the flags](backward-after-restore-pushes-discarded-gradient.md) of 1e-18. So `last + noise` has the same bytes as `saved + last + noise`, which
DP-SGD computes and which must push both passes. No rule on the gradient's values can serve both; larger flags would change the norm in `clip_grad_norm_`.

Likewise `sum([last])`, which is `0 + last`, has the bytes of `compress(saved) + last` if [compression](gradient-compression-drops-passes.md) gives zeros, and
`compress(last)` has those of `compress(saved + last)`.

**Cost:** none.

**In 0.5.0:** the rows are [an ordinary parameter](../embedding-parameter.md). A discarded pass is gone, and the noise reaches the rows.
