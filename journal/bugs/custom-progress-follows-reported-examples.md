# A custom job's progress stayed low if its workers counted fewer examples than rows

- **Status:** fixed
- **Severity:** 3
- **Area:** Jobs
- **Found by:** a trial of the ranking tutorial, whose last progress line was near 70%
- **Test:** `tests/unit/submit/report_test.cc::CountsUnitsInACustomJob`

The progress was the lower of the share of units and the share of the estimated examples. A worker that passed half of its rows
to `set_metrics` ended at 49%, with "10.4s left". A custom job's progress and time left now count only units.

The tutorial's 70% has another cause, which is unchanged. Its validation rows are a quarter of the units, or 39% with `--init-model`.
They need no backward pass, and finish between two lines of the log.
