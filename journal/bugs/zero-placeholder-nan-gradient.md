# An embedding's placeholder gets a NaN gradient

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the tester of the fixes to clients
- **Test:** `tests/cluster/test_frozen_embedding.py::test_placeholder_has_a_finite_gradient_under_a_square_root_and_a_normalization`

[The placeholder](placeholder-breaks-parameter-loops.md) has the value 0, where a square root has no derivative, and had the gradient 0, which cannot be normalized.
`clip_grad_norm_` spread the NaN to all parameters, and the unit's update was refused. No release had this bug.

**Fix:** during a unit, a hook replaces its gradient with 1e-18.

**Cost:** a program that normalizes each gradient and then clips their total norm counts one more for each embedding.
