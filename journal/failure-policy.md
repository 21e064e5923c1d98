# Bad worker, outage or bad unit

## The problem

The fourth failure of a unit ended the job. An input directory that was absent for 1 s, or four
workers without credentials, did that within a second. A unit that killed its worker was no failure at
all, and got 224 attempts in 45 s. A wrong pause can cost an unattended night, while a late one costs
minutes, so every doubt is resolved toward retrying.

## The decision

An error's text does not tell its cause: "not found" is a missing mount, a renamed directory or a
deleted file. `FailurePolicy` compares outcomes instead.

| Verdict | Evidence | Why |
|---|---|---|
| Bad worker | Its unit commits elsewhere, and it fails an attempt granted after that | Without "after", every worker looks bad when an outage ends. |
| Bad unit | 3 failures as malformed, or 8 while it is the only failing unit and a later attempt has committed | The backoff spreads 8 attempts over about 12 s. |
| Outage | Anything else, for the outage timeout | Time without workers and failures on excluded workers do not count, or revoking the healthy workers would pause the job. |
| Unit kills workers | At least 8 losses, and a binomial bound below 1e-12 | See below. |
| Unit hangs | Three attempts, or all of fewer, use no CPU for the timeout or compute for five times it | Slow and endless cannot be told apart, so a busy unit gets longer. |

An excluded worker stays connected and gets one attempt per backoff. If it exited, half a fleet that
lost a mount for 30 s would be gone for good. A worker's first failure adds nothing to the unit's
backoff, so a unit passes quickly over any number of misconfigured workers that joined first.

## Kills against revocations

No count of deaths separates them at every revocation rate: when half the attempts die, one unit in a
million dies 20 times in a row, and a long unit dies more often still. But revocations ignore what a
worker holds, so each departure hits a given unit with the unit's share `f` of the worker time. `k` of
`n` departures do so with probability at most `C(n, k) f^k`, in which the rate does not appear.

The test needs three things:

- **Time without the unit.** With one worker, `f` would be 1. The backoff provides that time, and all
  suspects share it, so that it exists even when every unit kills.
- **A random worker.** The longest-idle worker gets the next grant, and a scale-in that removes the
  oldest machine first would follow the unit. The ready workers are shuffled after each backoff.
- **One suspect per worker**, or a unit in the same pipeline is blamed.

Wrong guess: counting the 3 s until a silent worker times out as time on the unit. With four workers
the verdict then took 38 deaths in the fleet simulation. An attempt now ends one heartbeat after the
last report, and the test allows 20.

## Limits

- A single object of one unit that is unavailable for over 12 s, while all else works, is a bad unit.
- Two bad units at once, or a changed file, are an outage: the pause comes after 2 minutes.
- Before any unit has committed, an endless loop is never called a hang.
- The evidence is not logged, so a coordinator failover restarts the timeouts.
- When most attempts die of revocations, the backoff slows the job further.
