# With 8-bit pulls, a large bias lets training converge while the published model is ruined

- **Status:** fixed
- **Severity:** 1
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/clients/test_dense_wire.py`: `test_layers_are_pulled_exactly_and_learn_alike_from_8_bit_gradients`, `test_runs_of_a_large_job_have_each_row_once`

A regression with a bias of 50 had a mean squared error of 0.007 in its last units, and about 350 when served. The bias shared a scale with 63 weights, which were pulled in steps
of 0.39. Rounding to nearest repeats its error, so training fitted the rounded weights, and the export has the others.

**Fix:** `Dense` and the default of custom embeddings pull float32. Their gradients still travel in 8 bits, whose errors are unbiased and enter the stored values.
`dcn` does not have the mistake: its pulls are dithered, so their errors are unbiased and differ in each unit.

| Option not built | Objection |
|---|---|
| A separate scale for biases, or exact pulls of rows with an outlier | A small weight of an unscaled input matters as much, and no weight shows that |
| Dithered pulls | They end the drift, but this model would train on weights with errors of up to 0.2 |

**Cost, by calculation:** a weight takes 6.1 bytes for one pull and two pushes instead of 3.1. An embedding of dimension 16 takes 100 instead of 54, without its key.
`wire="int8"` gives an embedding the former format.
