# Review of the gate and of dcn for 0.6.0

An independent review of [the gate](one-gate.md) and of [`dcn`'s changes](additive-parameters.md), on real processes and with generators of its own. All verdicts are model-labelled: a language model
that did not write the changes gave them, and no person has checked them.

## Changed tests

| Test | Change | Verdict (model-labelled) |
|---|---|---|
| `test_huge_weight.py::test_counts_of_an_aggregated_log_keep_the_model_calibrated` | The tolerance falls from 20% to 10%, the expected failure becomes an ordinary case, and `fm` and `dcn` are added | Stricter. Its new expected failure, with `--unit-size`, is not strict, so it would not notice a fix. |
| Its assertion on `example_count` | Moved to a test of its own | As strict as in 0.5.0, which had none. It now covers only `lr` with one epoch. |
| `test_dcn.py::test_pytorch_module_has_the_same_predictions`, `test_model_whose_settings_do_not_fit_its_tables_is_refused` | `--max-regression inf` on 2,000 and 500 rows | As strict. Without `--init-model` the option removes only the new comparison with `lr`; the one with the constant remains, and so do the assertions. |
| `test_sequences.py::test_dcn_takes_the_mean_of_a_pooled_lists_embeddings` | The same | As strict, for the same reason. |
| `test_label_check.py::test_model_without_signal_does_not_reject_the_next_night` | The expected failure becomes an ordinary case | Stricter. |
| `test_cpp_validation.py` | The worker's source takes further statements | As strict: the existing cases pass none. |
| `test_dcn_logs.py`, `measure_loss` | Clips predictions to 1e-7 from 0 and 1 | Slightly weaker: a saturated wrong prediction costs 16, and no longer an infinite loss. The file is new since 0.5.0. |
| `test_custom_gate.py::test_new_worker_scores_init_model_without_an_added_module` | The labels' bias goes from -1.5 to 0 | As strict: the assertions are unchanged. The file is new since 0.5.0. |
| `test_value_ranges.py`, `dcn_test.cc`, `window_optimizer_test.cc`, `quality_gate_test.cc` | Only additions | As strict. |

## Bugs that the changes caused

- [Importance weights were mistaken for counts.](bugs/importance-weights-are-split-as-counts.md)
- [A log in time order with a version column was shuffled.](bugs/time-ordered-log-is-shuffled.md)
- [An outlier among a column's first values disabled it.](bugs/first-outlier-disables-sparse-column.md)

## Other results

One run each. "Before" is `021acbf5`, and a ratio is the held-out log-loss over the constant's.

| Case | Before | Now |
|---|---|---|
| A first `dcn` job of 300, 1,000 or 3,000 rows, with `--validation` | Published | Rejected, as intended: it is 6% to 11% worse than `lr`. With 10,000 rows it is published. |
| The same without `--validation` | | Published, since the network has trained on the compared rows |
| `dcn` on effects that all change halfway, without `--validation` | 0.900 | 0.901 |
| The odds of a click fall 20-fold (`lr`, `dcn`) or 55-fold (`lr`) | Published | Published |
| They fall 400-fold | Rejected | Rejected |
| Custom jobs with weights and four uses of `set_metrics`, cold and warm | Published | Published |
| A custom job drops a column without effect; Parquet or gzip validation | Published | Published |
| It drops two main columns | Published | Rejected |
| A custom job of 0.5.0 is resumed in either pass of its validation | | Published, with all rows |
| Both `dcn` nights of the ranking tutorial | | Published |
| `dcn` with two labels and log-normal weights, of which some are 0 | 0.863 | 0.861 |
| `dcn` on an aggregated log with two labels | 1.000 | 0.954 |
| A warm start from a `dcn` model of 0.5.0, scored on the next date | 0.930 | 0.832 |
| An empty cell in a column that had one value in training | 0.896 | **0.918**, against 0.841 with any value. `lr` has 0.833 in both cases. |
