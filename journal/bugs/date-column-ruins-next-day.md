# A date column makes dcn lose half of its gain on the day that it serves

- **Status:** fixed
- **Severity:** 1
- **Area:** Built-in models
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/models/test_dcn_logs.py::test_new_date_and_version_cost_nothing_after_each_night`

A model of 200,000 rows with one date reported a log-loss of 0.230, and had 0.261 on the same rows with the next date; `lr` had 0.230. A new version of an application did the same.

The network used the date's one embedding as a bias and as a multiplier in the cross layers. An unknown key read as zeros, which training had never seen in that field.

An absent key now has its field's [default embedding](../additive-parameters.md#default-embeddings), and that model has 0.2304 on both days. Models of 0.5.0 keep their predictions, and get default embeddings in their next warm start.
An empty cell has [a fix of its own](empty-cell-halves-dcn-gain.md).
