# Unit sizes and order

This is about the planner of release 0.1.0, which [hyperparameter-search.md](hyperparameter-search.md) replaced.

## Problem

Large units are cheap: a unit of 512, 4,096 and 16,384 rows has 14.5, 8.6 and 5.9 distinct keys per
example, and every unit costs each server a pull and an fdatasync. But quality needs rounds of feedback,
and with the whole fleet busy a round is about 1.5 clocks. The plan must also be a pure function of the
job, made without a pass over the input. Figures are from `simulate_delay`, as in `summed-rule.md`.

## Size

The planner aims at 100 clocks, and 200 with factors. With 2 partitions per worker that gives units of 625 rows for 100M
examples on 800 workers, and the cap of 16,384 for 3 billion. Units below 256 rows lose most of the
deduplication, so a smaller input gets fewer partitions, not smaller units: 800 workers on 10M rows have
390. For matrix factorization, units of 41 rows gave +2.7% against +0.8% for 256, because a fit of 16
regressors to so few rows removes signal.

Unit sizes grow per clock, not per unit. The job stores one offset for each ramp clock, about 40
numbers, and any worker computes any unit's range from them.

Letting 8 units per worker be in flight instead of 3 changed no result by more than 0.01% at 3M rows,
because the in-flight limit and the staleness window bind first.

A faster ramp would shorten a 4-second job by about 18 rounds. With 12 workers, a full window and 10M
rows:

| | Rounds | Plain | New keys at 80% |
|---|---|---|---|
| Default | 62 | +0.02% | +0.11% |
| Growth and in-flight limit 1/4, from 8 units | 44 | +0.11% | +0.19% |
| The same with 60 clocks | 33 | +0.42% | +0.97% |

The default stays: the saving vanishes in a long job, and the loss is half of the allowed 0.2%.

## Order

| Option | Verdict |
|---|---|
| Each partition is a contiguous part of the input | Not built. Every clock would mix the whole day, and the model would not end on the latest data. |
| Each clock is a contiguous part | The default. |
| One range from each of K strata | Not built. In label-sorted input, the stratum with the boundary switches label partway, so the click rate drifts through the job. |
| Blocks visited with a golden-ratio stride | Chosen for grouped labels and for ratings. Any run of blocks is evenly spread: units of 200 blocks have 8 to 12 in the last 5% of the input. |

Centring removes 90% of a unit's mean residual, which is all the signal of a unit with one label.
Grouping is detected from adjacent rows, whose squared label difference is twice the variance in
shuffled input and near 0 in sorted input. A click rate that varies through the day does not trigger it,
and files that are each sorted do. Sorted input then gives +0.05% to +0.07%, as shuffled input does.

The block size follows the full unit, so early units of a ramp have few blocks. With a forced unit size
of 16,384 that cost 0.27% at 25% clicks and nothing at 3%. Smaller blocks would slow the whole job.

## What 200 clocks cost the factorization machine at 800 workers

On 100M plain rows, going from 100 to 200 clocks changed the excess loss from +0.01% to +0.12% at 3%
clicks and from -0.04% to +0.01% at 25%, and a run took 223 to 349 s instead of 154 to 183. Other rule
changes came in between, so the clock count is the likely cause, not a proven one. Both settings meet
the target there; 200 is kept for duplicates and late keys.

The cause turned out to be the unit size, not the clock count: centring fits 17 parameters to each
unit, which costs 17 of 312 rows. `fitting-the-input.md` has the fix.

## A faster ramp for `lr`, but not fewer clocks

The ramp's small units took 0.4 s of a 3.1 s job. This time the growth and the clock count were changed
one at a time, with the in-flight limit unchanged: 25M rows, 12 workers and a full window.

| | Plain | New keys at 80% |
|---|---|---|
| Growth 1/8, 100 clocks | -0.00% | +0.30% |
| Growth 1/4 (chosen for `lr` on plain binary features) | +0.00% | +0.28% |
| 60 clocks, which gives units of 16,384 rows | +0.10% | +1.01% |
| Both | +0.13% | +1.01% |

The factorization machine keeps 200 clocks. With units of 1,024 rows, 100 clocks were free on plain
data (-0.13% against -0.11%), but took late keys from +0.16% to +0.29% and 26 duplicates from +0.36%
to +0.48% (97.8% of the gain).
