# A warm start whose label column is missing trains on another column

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/input/test_column_roles.py::test_warm_start_requires_the_label_of_its_model`

A model of `purchase` met a night without that column, trained on `click`, and was published predicting 3.4 times the purchases.
`get_warm_start_schema` cleared a single label, so any customary name could replace it.

The label is now inherited like every other role, by [the rule on roles](../column-roles.md). **Cost:** a label that is renamed to another customary name needs `--label-column` once.
