# A unit reads a buffer value that no unit wrote, if its Dense module has under 8 parameter values

- **Status:** open
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/test_dense_reads.py::test_buffer_value_of_module_without_parameters_is_read_whole`
- **Known issue:** In a `Dense` module with under 8 parameter values, a unit can read an `int64` or `float64` buffer value whose bytes come from two commits.

## Findings

- **Trigger:** a `Dense` module with an `int64` or `float64` buffer and fewer than 8 parameter values, such as a running normalizer without any, or `BatchNorm1d(1)`.
  A unit pulls while another commits. No fault. The test repeats `train_unit` during a push; three ordinary worker processes showed it in 5 of 6 jobs of 480 units, under kills and pauses.
- **Actual:** a counter that goes from 255 to 256 or back is read as 0 or 511. A unit that increments it would commit that value.
- **Cause (from reading; the control agrees):** `choose_dimension` (`python/spotps/torch/matrix_packing.py`) counts only parameters, so a row is narrower than one value's 8 bytes.
  `place_groups` (`dense_buffers.py`) then spreads the value over rows of different shards.
- **Runs:** 3 of 3. **Control:** the module also has a parameter of 16 values.

No fix was tried. **Cost:** none.
