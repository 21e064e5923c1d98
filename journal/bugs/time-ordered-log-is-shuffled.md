# dcn shuffles a log in time order that has a version or a host column

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** [a review of the gate and of `dcn`](../review-of-models-0.6.0.md)
- **Test:** `tests/cluster/models/test_dcn_logs.py::test_groups_keep_their_order_if_a_timestamp_rises`

A log of 100,000 rows had an ignored timestamp, a `version` that changed once, and odds that doubled in its last quarter. Without `--validation`, `dcn` shuffled it and predicted 0.73 times the next rows' clicks.
Before [groups were shuffled](partitioned-input-is-not-shuffled.md), it kept the order and predicted 0.99.

Only a categorical time column with groups of its own could show that another column follows the time. A timestamp has no groups, and is usually ignored or real.

Before it shuffles without `--validation`, the planner now samples each time column in any role, and keeps the order if one rises throughout the input. That is one more small read.
`version` and `release` also count as names of a time column. A log without any time column, whose `host` changes over time, has [a fix of its own](rotating-host-shuffles-time-order.md).
