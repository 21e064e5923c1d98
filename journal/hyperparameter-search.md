# The search for rates, order and epochs

## Problem

The planner had 71 constants, each fitted to one failure on our generators. Its pilot chose rate 12 on
ml-tag, where 0.6 is best, and `mf` always ran 20 epochs, which lost to user and item offsets on
MovieLens. Figures are as in [update-rule.md](update-rule.md).

The replacement is a coordinate search that runs the workers' own learner on a sample. Without delay the
job equals that learner, so on a small input the search sees exactly what the job will do.

## What each searched value gains

| Value | Input | Fixed | Searched |
|---|---|---|---|
| Initial accumulator | frappe by category | +1.2% | -1.0% |
| | TF-IDF documents | +0.18% | -0.38% |
| The factors' accumulator | frappe | 0.0% | -2.6% |
| Initial deviation, if the factor rate is high | frappe; ml-tag | +1.1%; +0.8% | -4.8%; +0.2% |
| Order | `fm` on frappe by category | +1.1% | -39% |

Searching the weights' rate with the factors at their default found a local optimum on rows sorted by user
(+1.3%), so the weights go first, alone. Comparing orders at that default shuffled a real log of flights.
`fm` needs twice the sample: its factor rate was 0.019 instead of 0.028 at 3% clicks (+0.73% against 0.0%).
Rows of 200 fields still show that bias, because 42,000 of them cannot reveal pairwise terms.

## Which rows to hold out

With `--validation` there is no choice to make. Without it:

| Held out | Warm drifting log, next hour | frappe by category, whole period |
|---|---|---|
| A random fifth | +0.52% | -0.73% |
| Random, denser toward the end | -0.07% | +2.3% |
| The last tenth | -0.11% | +3.7% |
| A random tenth and the last tenth | +0.24%; another seed +1.0% | +0.65% |
| Both until one order wins, then its own kind (chosen) | -0.09%; -0.31% | -2.2% |

Rows sorted by user can look like drift. The last tenth then asks for a lower rate, which drift never
does, so only a higher one is accepted: frappe by user went from +2.9% to +0.1%.

This is a hedge, and [fresh data](blind-quality-check.md) shows its limit. Starting from random rows alone
helped a set with a random split (+1.75% to +0.63%) and hurt a log with sessions, whose random rows leak
(+0.26% to +0.80%). The input cannot say which period is meant.

A second fresh batch, after the changes on this page, still missed in 21 of 60 runs, and in 15 with
`--validation`.

## Shuffling

Blocks of 16 rows in units of 4,096 cost `lr` 0.95% and `fm` 6.0% on 108,000 hotel bookings, whose
neighbouring rows are similar. Single rows fix that (-0.2%, +0.1%) with one read for each. A job without
delay instead gets the largest units, mixed in memory: +0.2% and +2.0%.

## Time

On a loaded machine the search takes 0.1-0.3 s for `lr` on 39 fields, 1-2 s for `fm`, and 6-11 s for `mf` on a
million ratings or more. A larger set of ratings is sampled by user, because a random sample would have
too few ratings for each; on 8M ratings the result was 0.3% from the release's fixed values.
