# An attempt covers a run of units

## The problem

Every attempt costs each server a fixed amount, and a larger one has fewer keys per example. But the
unit size was fixed by `--workers` at submission: too small a value left a fleet idle, and too large a
one gave tiny units.

## The decision

Units have 4,096 rows, and a clock has the rows that may be in flight. The scheduler leases consecutive
units as one attempt, with one commit record. Servers know only attempts and did not change.

- **Length:** the smaller of 100 ms at the worker's measured speed, and its share by speed of the units
  that may be in flight or remain in the window. A new or failing worker gets single units.
- **No partial overlap.** All live attempts of a run cover exactly the same units, so "the first commit
  wins" needs no interval logic. A run is split only when it has no live attempt. The price is that a
  backup repeats a whole run, even on a slower worker.
- **Grants in order.** Starting from a worker's own partitions would leave gaps that cut later runs short.
- **A worker waits for room for its whole run**, or a saturated limit would break runs into single units.
- **A run that fails or kills its workers is retried unit by unit**, so the pause names the right one.
  A run that hangs is named as a range.

The simulation draws runs in 30% of its seeds. Two planted bugs fail it: a commit record that covers only
the first unit (seed 5, P2), and splitting a run that has a live attempt (seed 70, a crash).

## Measurements

Synthetic rows and 3 servers, one run each on a loaded machine, so only CPU time (all processes) is
comparable.

| Job | Run time | Rows per attempt | CPU seconds | Held-out log-loss |
|---|---|---|---|---|
| `lr`, 1e8 rows, 6 workers | no runs | 16,371 | 121 | 0.46052 |
| | 25 ms | 29,299 | 104 | 0.46053 |
| | 100 ms | 43,421 | 93 | 0.46053 |
| | 300 ms | 43,290 | 96 | 0.46055 |
| `lr`, 1e8 rows, 2 workers | no runs | 16,382 | 141 | 0.46058 |
| | 100 ms | 78,864 | 102 | 0.46055 |
| `fm`, 4e7 rows, 3 workers | no runs | 12,626 | 162 | 0.46283 |
| | 100 ms | 11,527 | 158 | 0.46291 |

Beyond 100 ms the limit on rows in flight binds. The `fm` job's attempts are no larger, so it gains nothing.

Against single units of 4,096 rows, runs changed the held-out loss by under 0.01%: `lr` on 786,000 real
Criteo rows for 5 epochs (0.47080 against 0.47077, 2 units per run), and synthetic `fm` and `mf`.

## Not built

- Longer runs on fewer workers when servers are the limit.
- Runs for custom workers.
