# `dcn` shuffles a log in time order whose host changes

- **Status:** open
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** an independent test
- **Test:** `tests/open_bugs/models/rotating-host-shuffles-time-order/repro.py` (expected to fail)
- **Known issue:** Without a time column or `--validation`, `dcn` shuffles a log in which a column such as the host changes in blocks. After a late drift it predicted 0.75 of the clicks; pass `--order time`.

This is a regression of the fix for [partitioned-input-is-not-shuffled](partitioned-input-is-not-shuffled.md); 0.5.0 kept the order, and predicted 0.99 of the clicks.
`is_grouped_by_column` cannot tell blocks of hosts from blocks of countries without a time column or validation rows.

The earlier fix stays, because its bug needs no drift. Left to try: keep the order if the labels drift within a group, and take `day=` directories that are no columns as times.
