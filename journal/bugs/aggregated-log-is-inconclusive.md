# The gate calls a sound model of an aggregated log inconclusive

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the fix of [dominant-counts-need-epochs](dominant-counts-need-epochs.md)
- **Test:** `tests/cluster/models/test_gate_by_label.py::test_counts_of_an_aggregated_log_are_judged_as_its_events`

The gate took a count for the importance weight of one event. So 200,000 validation events in 1,032 rows had an effective row count of 3.4, and sound models were not published.

**Fix:** if the planner has split the job's rows into copies, the gate gives each row the noise of those copies, in the training sample and in `--validation`. All 24 sound models of the reproduction are now published.

**Not covered:** custom jobs, and logs that the planner does not split.
