# `dcn` predicts an empty flag as a set one

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** a tester of the fixes
- **Test:** `tests/cluster/models/test_dcn_logs.py::test_warm_start_without_empty_cells_keeps_their_learnt_effect`, `tests/cluster/models/test_dcn_logs.py::test_rare_empty_cell_is_learnt_if_only_a_further_label_differs`, `tests/cluster/models/test_dcn_logs.py::test_empty_cell_is_learnt_if_it_follows_the_sampled_start_of_a_gzip_file`

No release has this bug: it came with [the default embedding for empty cells](empty-cell-halves-dcn-gain.md).
In a column that is either set or empty, the default embedding is that of the only key. So if the planner lists such a field as filled, the model cannot tell its two states apart. The gate passed these models.

| Input | Why the field was listed | Actual rate of the empty rows | Predicted with the bug | Now |
|---|---|---|---|---|
| Half of the first night is empty, and none of the second, as with a flag for weekends | Each job replaced the list from its own sample. | 0.39 | 0.15; 0.16 | 0.33; 0.32 |
| 5% are empty, and differ only in the second label | Only the first label was compared. | 0.70 | 0.18; 0.19 | 0.68; 0.65 |
| A remote gzip file whose empty cells follow its first 64 MiB | The sample had none. | 0.47 | 0.31 | 0.43 to 0.44 |

The first two rows have two seeds, and before that fix the predictions were 0.32 to 0.33 and 0.65 to 0.69.

A warm start now lists a field of `--init-model` only if that model does. Every label is compared. A sample of the files' starts lists no field with a single key.

**Cost:** such fields keep the old behaviour, in which an unexpected empty cell is zeros. After one night with many empty cells, that lasts until a cold start.
A model of 0.5.0 has no list, so its first warm start decides from that night's sample alone, and can still lose the effect until a night has empty cells again.
