# The gate rejects a sound model if its rare clicks are in a file of their own

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** the tester of the built-in models
- **Test:** `tests/cluster/models/test_validation_figures.py::test_sound_model_is_published_if_its_clicks_have_their_own_file`

With 413 clicks in one file and 3 million non-clicks in another, the gate's probes of consecutive rows had
seven times the input's click rate, or no click. It took the best constant and the standard error from them as
if they were independent rows.

The gate now reweights the sample to the share of clicks that the job counted. Its standard error is the
larger of that of the rows and that of the probes' sums, the latter reduced by the sampled share of the input.
If the sample has one label and the input both, the margin also includes the loss of the input's constant;
with row weights that is unknown, and the sample then rejects only a loss that is not finite. `--validation`
is read whole, and is no such sample.

**Cost:** none.
