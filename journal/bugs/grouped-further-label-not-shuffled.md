# Input that is grouped by a later label is trained in time order

- **Status:** fixed
- **Severity:** 2
- **Area:** Planning
- **Found by:** the tester of the ranking features
- **Test:** `tests/cluster/models/test_several_labels.py::test_input_grouped_by_the_second_label_is_shuffled`

The planner's samples had only the first label. Ten days of synthetic rows, each sorted by the second of three labels, were therefore
trained in time order. `dcn` was published with an AUC of 0.645 for that label, against 0.786 with `--order shuffle` (single runs, 60,000 rows).
With the label as the outermost Hive partition, the gate rejected the model.

**Fix:** both samples test each label. A grouped later label decides for shuffling without a search, whose trials train only the first label
and could choose time order again. A later label that is constant in the sample does not count, because a rare one often is.

A label that is missing in the last 40% of the rows had a log-loss of 0.576 in time order, and 0.563 shuffled. That stays in time order,
which a drifting first label needs, and the manual names the option.
