# The quality gate

## Problem

Release 0.1.0 exported three bad models with exit status 0: one with a validation log-loss of 0.613
against a base rate of 0.457; one trained in time order that ended 15% worse than a constant on its
own rows; and a custom one with a training loss of 194. Its only check ignored `--validation`, scored
the last twentieth of ordered input, and allowed a fixed 5%.

## Comparing with the constant

A fixed percentage is too loose on a million rows and too tight on thirty. The gate now takes each
row's difference of the two losses, and rejects if the mean exceeds both three standard errors and a
likelihood ratio of 1,000. The second condition covers files with a handful of clicks, whose standard
error is itself noise. The best constant is known only at the end, but the difference is linear in
(1, label, loss), so a 3 x 3 moment matrix gives its variance in one pass.

False rejections, in percent, of simulated models whose expected loss equals the true constant's,
which is the worst case; 4,000 trials each, 500 at 1,000 rows (`LossComparisonTest` prints them):

| Rows | 2 | 3 | 10 | 30 | 100 | 1,000 |
|---|---|---|---|---|---|---|
| 25% clicks | 0 | 0 | 0 | 0.05 | 0 | 0 |
| 0.3% clicks | 0 | 0 | 0 | 0 | 0 | 0 |
| Non-clicks with weight 10 | 0 | 0 | 0 | 0 | 0 | 0 |
| Informative but overconfident | 0 | 0 | 0.45 | 0.13 | 0.20 | 0 |
| Ratings | 0.13 | 0.15 | 0.23 | 0.33 | 0.13 | 0.20 |

The first version failed that test twice. Three ratings were rejected in 1.5% of trials until the
fitted mean cost a degree of freedom. Two weighted rows were rejected in 5.4%: when both are clicks,
nothing shows that non-clicks weigh ten times as much. A few clicks alone now decide nothing.

On real data, 180 jobs trained on 30, 200 or 2,000 random rows of Criteo, Frappe and MovieLens, with 0,
10, 50 or 200 validation rows. A plain comparison would have rejected 77; the gate rejected one, trained on
30 rows, whose loss was 0.746 against 0.644.

Accepting a time-ordered model that beats the constant on the last tenth of its input was proposed, for
drifting logs. That is the released rule which exported the second model above, so such jobs need `--validation`.

One enormous prediction of `mf` raises the standard error as much as the mean, so the standard
deviation is capped. Without `--validation`, 16,000 rows from 64 offsets can only accept; a rejection
needs 260,000 from 1,024, because consecutive rows may be correlated. A good job therefore scores as
many rows as before, and with `--validation` fewer. Median `evaluation_seconds` of three alternating runs,
before and after: 4 and 3 ms for 1,000 rows, 23 and 35 ms for 8M, 207 and 205 ms with 1M validation rows.

## Custom losses

Their unit is unknown, so the reference is the loss of the first units. The submitter's polls would
miss those, and a restarted submitter would not know them, so the job state keeps the trend. The recent
loss is a geometric mean: an arithmetic one would reject a job for one heavy-tailed unit. Losses below
ln 2 count as ln 2, or a warm start whose first unit has no click would look like a divergence. A loss
that is high from the first unit is recognized only if the labels look binary.

## Copies of the input

A worker's copy may have another modification time, yet an edit must be noticed. Hashing a night's input
would add a pass over it; samples alone miss an edit of equal length. So small inputs are hashed whole,
and a sampled file must also have a modification time before the job. An older copy of equal size that
differs only outside the samples goes unnoticed.
