# The roles of columns change only if the command says so

In 0.5.0, eight bugs let a label, a weight column, a feature or a cross change unnoticed. A warm start cleared its label and guessed it again, `--schema` was only added to
the model's schema, and a converted file's stored options counted as the command's. The published models predicted up to 3.4 times too much.

## The rule

`apply_model_schema` computes one expected schema from the model and the current command. Text is read with it, and `check_converted_roles` compares every converted file with it.

| The converted file has | Training | Scoring |
|---|---|---|
| Another label | Refused | Refused, unless labels are ignored |
| Another weight column, or none | Refused | Refused, unless its text had no such column, `--ignore-columns` named it, or the column is new to an unweighted model |
| No value of a required feature or cross | Refused | Refused |
| A further feature or cross | Refused | Skipped, if the model may have rows for it |

## Options

These were weighed by reasoning, and only the chosen ones were built.

| Option | Verdict |
|---|---|
| Let the options of `convert --model` change the roles | Rejected. A file outlives the model that it was converted for, so a stored option cannot be told from a stale one. |
| Refuse a further feature when scoring | Rejected. Every dropped column would invalidate the held-out files, whose other features are right. |
| Skip a further feature when training, as for text | Rejected. A pipeline that adds a column only in `convert` would silently stop adding it. |
| Skip every field that the schema lacks | Rejected. Models from before 0.4.0 have rows for columns that only later files had, and would change their predictions. |
| Refuse any weighted `--validation` file for an unweighted model | Rejected. No option weights only the validation rows, so that file is the way to do it. |
