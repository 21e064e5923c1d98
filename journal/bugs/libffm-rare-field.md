# A rare libffm field is beyond a custom job's `field_count`

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/clients/test_client_contracts.py::test_field_count_includes_a_rare_libffm_field`

## Findings

- **Trigger:** a custom job on `field:index:value` input whose highest field is in few rows (5 of 500,000).
- **Actual:** `field_count` is 2 and `fields` contains 2. `sum_rows_by_field`, and so `FieldEmbedding`, raises `ValueError` in every attempt
  of those units. No option sets the count, so the job cannot finish. `read_examples` has the same inconsistency.
- **Cause (from reading; the control agrees):** `estimate_statistics` (`src/data/manifest.cc`) takes the count from about 1 MB of samples, and
  `ExamplesBuilder` does not check it. `--validation` input and the model of a warm start do not raise it either (not run).
- **Runs:** 3 of 3. **Control:** the field is also in the first row.

`get_field_count` now reads all libffm input, and a job's count includes the fields of `--validation` and `--init-model`.

**Cost:** a custom job's submitter, and `read_examples`, read libffm input once more. That includes binary files from any LIBSVM
text, which do not record its syntax.
