# A warm start with shuffled conversions is published, however many it has

- **Status:** fixed
- **Severity:** 1
- **Area:** Built-in models
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/models/test_gate_by_label.py::test_broken_conversions_are_rejected`

1,688 conversions in 92,250 clicks were shuffled. The output lost its whole gain, with a log-loss of 0.0923 against 0.0890, and was published.

The sample was sized for the first label. Its 16,384 rows had about 27 conversions, whatever the input's size.

**Fix:** that sample now only measures each label's rarer value. If one has under 1,024 rows, a second sample is read that has about 2,048 of them, and the frequent values are thinned to 16,384 rows.

**Cost:** a warm start with a rare label reads up to 4 million rows before its training, instead of 262,144.
