# Noise on all gradients restores an embedding's discarded ones

- **Status:** open
- **Severity:** 3
- **Area:** Clients
- **Found by:** a review of the fix for restored gradients
- **Test:** `tests/cluster/clients/test_row_gradients.py::test_noise_restores_no_discarded_backward_pass`
- **Known issue:** If a PyTorch unit discards a backward pass and later compresses the gradient of an embedding's parameter, or adds noise or a constant to it, that pass is pushed too, as in 0.3.0.

Noise absorbs [the flags](backward-after-restore-pushes-discarded-gradient.md) of 1e-18. So `last + noise` has the same bytes as `saved + last + noise`, which
DP-SGD computes and which must push both passes. No rule on the gradient's values can serve both; larger flags would change the norm in `clip_grad_norm_`.

Likewise `sum([last])`, which is `0 + last`, has the bytes of `compress(saved) + last` if [compression](gradient-compression-drops-passes.md) gives zeros, and
`compress(last)` has those of `compress(saved + last)`.

**Cost:** none.
