# Degenerate row weights publish a constant model

- **Status:** open
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the tester of the input and the clients
- **Test:** `tests/cluster/test_row_weights.py::test_degenerate_weights_publish_no_constant_model`
- **Known issue:** If every click has the row weight 0, or all weights are about 1e-38, a nearly constant model is published.

On 150,000 rows whose clicks had the weight 0, the model predicted 3e-6. With all weights 1e-38 it predicted the mean, while 1e-30
trains correctly. Release 0.3.0 does the same.

The causes are inferred, not confirmed: the gate's check for a single label counts rows instead of weights, and the normalization
of the weights leaves the range of float32. No fix was tried. **Cost:** none.
