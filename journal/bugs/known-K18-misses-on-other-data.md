# Default jobs miss the quality targets on data that did not inform the defaults

- **Status:** open
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** a check on data chosen without knowledge of the update rule
- **Test:** `tests/cluster/models/test_quality_targets.py::test_lr_keeps_the_sequential_gain_on_a_drifting_log_with_rare_clicks` (expected to fail)
- **Known issue:** Default settings can miss the quality targets on other data than they were chosen on, such as small tables and drifting logs with rare clicks.

Version 0.2.0 missed a target in [21 of 60 blind runs](../blind-quality-check.md). That batch was not
repeated, so the effect of the fixes for [rare keys](search-ignores-rare-keys.md), [heavy
weights](heavy-tailed-weights-underfit.md) and [small values](small-values-are-not-learnt.md) on it is
unknown.

`lr` had also kept only 97% of the gain on a drifting day. In `simulate_delay`, 16 drifting inputs of 2M rows,
four of them from a new generator, all kept 100% or more. Of eight `click_farm` inputs of 800,000 rows, one
keeps 96.7%: the sample's best rate and initial accumulator are too high for its next hour. Fixing the
accumulator repairs that seed and [breaks two others](known-K16-predicted-clicks-on-drifting-logs.md). Searching on all rows gives that seed 98.1%, but
misses the drift of another, which falls from 105.5% to 91.6%. A prior four times as strong gives it 98.0%, and makes six of the other seven
worse. Converting the searched accumulator into a lower rate gives it 100.1%, and makes all seven worse. None was kept.

[The falling rate, centering and whitening](../custom-preconditioner.md#lr-and-fm) of `dcn` lose gain on these logs.

**Cost:** none.
