# Review of the input of 0.5.0

An independent review of [inferring the schema once](infer-once.md), beside release 0.4.0. The verdicts are model-labelled, and the counts are measured on generated files.

## What was compared

| Input | Result |
|---|---|
| One table, written by pandas 1.5 (with and without its index, gzip, and in Excel's dialect), R (`write.csv`, `write.csv2`, `write.table`) and PostgreSQL 15 (`COPY` as CSV and text); LIBSVM from scikit-learn 1.2; samples of Criteo, Avazu and difacto | `convert` has the keys of 0.4.0, also with the printed schema |
| Eight of those files | `predict` gives the same output for 0.4.0, for 0.5.0 with that model, and for new models with and without `--schema` |
| 139 variants of the three samples | The same output or refusal as 0.4.0 |
| Three nights from three writers | The same keys as 0.4.0 |
| Converted files of both releases, and `Predictor` | The predictions of the text |
| 25 hand-written schemas | Syntax and value errors name file, line and value; a mismatch names the data's line |
| Unfinished jobs of 0.4.0 with Spark's quotes and with `label:weight` | They finish with their keys; both are now fixtures |

Spark, Hive, Excel, XGBoost and LightGBM were not run. The first three were emulated; `label:weight` rows were generated.

## LIBSVM: the first token

Refusing every file that is valid both ways stopped the commonest use. For 40 models of 0.4.0 (indexes from 0 or 1; dense, sparse and one-hot; with and without values),
500 scored rows gave these numbers of right / refused / wrong files:

| Model | Scored rows | 0.4.0 | Refuse whatever is valid both ways | Chosen |
|---|---|---|---|---|
| Weights | `label:weight` | 36 / 4 / 0 | 0 / 40 / 0 | 36 / 4 / 0 |
| Weights | Unlabeled | 12 / 8 / 0 | 12 / 8 / 0 | 12 / 8 / 0 |
| No weights | `label:weight` | 6 / 30 / 4 | 0 / 40 / 0 | 31 / 9 / 0 |
| No weights | Unlabeled | 20 / 0 / 0 | 16 / 4 / 0 | 19 / 1 / 0 |

The [chosen rule](../docs/input-formats.md#text-formats) has no shares of rows, and ignores the values of trained weights. It drops the reading as features if that
predicts the same, repeats the first index in every row, gives an index two values, or needs an index that the model lacks in place of the feature 1.
One repeated token, as in a bag of words, decides nothing. Letting the stored layout always decide would drop the first feature of the 8 refused unlabeled files.

Accepted cost: unlabeled rows that all start with the index 0 or 1, with varying values, lose that feature if one gives its index two values. They are also valid in the
training layout, and LIBSVM and scikit-learn forbid such a row. With 5 scored rows, 2 of 40 files in a weighted model's layout are newly refused: they have one label.

## Quotes

3,903 files of 3 to 300 rows from ten writers, with addresses, inch marks, paths, JSON and regular expressions:

| 0.4.0 | Before this review | After |
|---|---|---|
| Right, and now refused | 113 | 78 |
| Refused, and now right | 0 | 70 |
| Wrong, and now right | 14 | 16 |
| Wrong, and still wrong | 78 | 76 |

- A backslash in an ignored column was refused, although both readings have the same features. Fixed.
- Spark's rows with newlines were delimited by RFC 4180 even if the sample showed `\"`. Most were refused; between tabs, two files had wrong keys with exit status 0. Fixed.
- A backslash between two stray quotes counted as evidence of RFC 4180, and so refused a labeled log. Fixed.
- `read_examples` could not take the options that its refusals name. It now has `quoting`, `multiline_rows` and `plain_directories`.
- The 78 all have `\\` in a quoted feature cell and no other escape. Spark writes the same bytes for another value, so the refusal is right.
- Of the 76, 26 are the fifth case below, and 50 are [R's `write.table`](bugs/write-table-backslashes-have-two-keys.md).

## Other refusals

- **`--plain-directories`** is right, by reading. A policy that allows a table's prefix never meets it; only one that allows a partition and denies its parent does, and then no response tells a table from a directory.
- **Lists:** `Predictor` refused `los angeles` although the model had that element, also after a warm start from 0.4.0. It now reads a trained element. Unknown text stays refused, as
  does a file without any split cell: both are what a list that became joined text looks like.
- **`mf`:** `read_examples(has_labels=False)` did not know that a weighted model's labels are ratings. Fixed.

## Behaviour that was kept

| Case | Verdict |
|---|---|
| 1. Labeled TSV in which each line of a quoted cell is a row | Right. The other reading needs a label and every other column inside the cell, and `--multiline-rows` selects it. |
| 2. No weights in the model, and one first index | No fix exists: these are the bytes of dense unlabeled rows, the model's own layout. It can be wrong, so it is [a known issue](bugs/predict-scores-label-weight-with-unweighted-model.md). |
| 3. Iceberg with only `data/` readable | No complete fix exists. Every response equals that of a plain prefix named `data/`, which is common. Footers would show only some writers, and no adopted file. It stays a known issue. |
| 4. `1073741800` beside exact identifiers | Right: merging them would give two identifiers one key. Released files have no record from which to tell. |
| 5. `"a"` from a writer that never quotes | Right: a refusal would meet every quoted file. The key is the same in all rows and nights. |
| 6. A fallback between syntaxes for each row | Right for a row with one valid reading. `find_known_spelling` depends on the model but on no other row. |
| 7. Separator, header and newlines found in each file | Right for users, whose nights have different writers, but weaker than a pure function of schema and row. So is the first LIBSVM token. |

## The wrong answers of 0.4.0

| Bug | Verdict |
|---|---|
| [Escaped backslash](bugs/escaped-backslash-has-two-keys.md) | Fixed for Spark, with a test of the value |
| [Paired stray quotes](bugs/paired-stray-quotes-merge-rows.md) | Refused without evidence, and both options are tested. With evidence, one row is RFC 4180's reading; no further fix exists. |
| [Tab-separated multiline row](bugs/tab-separated-multiline-row-is-split.md) | Refused without labels; case 1 with them |
| [Weights for a model without them](bugs/predict-scores-label-weight-with-unweighted-model.md) | Right or refused, except for case 2 |
| [Repeated index](bugs/weighted-model-repeated-index-drops-first-features.md) | Refused, except for the accepted cost above |
| [Two keys of a float32](bugs/float32-whole-numbers-have-two-keys.md), [and in a converted file](bugs/converted-float-text-has-other-key.md) | Refused; equal predictions with `--schema` or `--model` are tested. Case 4 remains. |
| [Joined list](bugs/joined-list-not-refused.md) | Refused |
| [Unlistable root](bugs/delta-table-with-unlistable-root.md) | Refused for a partition; case 3 remains |

## Replaced tests

| Test | Verdict |
|---|---|
| `test_label_weights.py`: clicks, ratings, a model without weights, a model without index 0 | Weaker: they required an option, or were deleted. The assertions of 0.4.0 are restored. |
| `test_repeated_index_does_not_turn_first_features_into_labels` | As strict. Its rows have two readings, and it asserts the value with `--unlabeled`. |
| `test_weights_without_evidence_...` | Its two equal predictions also resulted from clamped values. It now compares with plain labels. |
| `test_list_that_is_joined_...` | Weaker: it had lost the trained element `a,b`. Restored. |
| `test_new_list_element_is_accepted` | As strict for `predict`. For `Predictor` it needs the list separator, since its text has two readings. |
| `test_escaped_quote_changes_no_other_key_of_a_model`, `test_model_of_the_shortest_text_...`, `test_converted_float_text_...` | As strict or stricter: the refusal, and then the value |
| The Delta table's partition | As strict: a table holds Parquet, and the readable log is still tested |

## Size

The code is not smaller than in 0.4.0, and this review added about 70 lines. No candidate could be deleted without changing a right result, by reading:

| Candidate | What needs it |
|---|---|
| `converted_types`, most of `schema_compatibility` | Files that were converted separately, with any release, and trained together without an option |
| The checks of `RowSplitter::check_joined_lines` for JSON and prose | Released models, which have no `sampled_quotes` |
| `TextReservoir`, the two passes over a compressed file | The inference itself |
| `column_contract` | The checks between nights, which no schema replaces |
| The evidence in `libsvm_dialect` | The 36 files in the first table |
