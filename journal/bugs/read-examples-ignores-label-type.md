# `read_examples(data, model)` changes the label -1 to 0 although the model has real labels

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_custom_validation.py::test_read_examples_uses_the_label_type_of_the_model`

`read_examples` always detected the label type from the file. It now takes the model's: the given `--label-type`, real labels for
`mf`, or the type that the job detected, which the export now records. For a custom model of an earlier release without
`--label-type` it still detects. A job without that option still takes a column of -1, 0 and 1 for binary, as documented.

**Cost:** `job_settings` in `model.json` may have `detected-label-type`, which earlier releases ignore.
