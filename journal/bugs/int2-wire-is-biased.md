# `wire=int2` drops a value below 1/768 of its group's largest, and clamps one above 3.2e9

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/unit/protocol/dithered_rows_test.cc`: `AValueFarBelowTheStepKeepsItsMean`; `tests/cluster/clients/test_update_kinds.py::test_values_that_a_format_cannot_hold_are_refused`

Updates of 0.001 beside 1 added nothing, and updates of 1e12 added 3.2e9. The encoder rounded to the nearest 1/256 of a step before it added the random offset, and clamped the scale.

**Fix:** that conversion rounds at random too, with other bits of the same random number. Updates and assignments above the limit are refused, and a stored group beyond it is pulled as NaN.
The decoder is unchanged, so logged updates replay to the same bits. `dcn` uses the same encoder.

**Cost:** one addition for each value. The largest error grows from 0.5 to 0.502 steps, because the decoder has only 256 offsets.
