# `SequenceEmbedding` ignores the numbers of a real sequence

- **Status:** fixed
- **Severity:** 2
- **Area:** PyTorch
- **Found by:** the tester of the ranking features
- **Test:** `tests/cluster/clients/test_ranking_inputs.py::test_real_sequence_keeps_its_numbers`

The module ignored the features' values, so that `pooling: mean` would not apply. With `elements: real` all elements have one key, and
the values are the data: `[1, 2]` and `[5, 9]` gave the same tensor, without a message.

**Fix:** `FieldInfo.is_real` is also set for such a sequence, and each element is then the row times its number, as in `FieldEmbedding`.
`make_real_tensor` still refuses the field.
