# One rule for backup attempts

## The problem

[Each scheduling fault](scheduling-mechanisms.md) had been given a trigger of its own: silence, an
unconfirmed recovery, four deadlines (computing, inactive, waiting, queued), an isolated wait, a probe,
an overdue attempt and an outpaced one. They still missed cases: with 30 s units, all of the first 16
ran twice. `reassignment_count` counted every move, 40,373 for 9 revocations in one run.

| | Before | After |
|---|---|---|
| Backup triggers | 10 | 1, `needs_backup` |
| Durations in `SchedulerOptions` | 9 | 3, of which `outage_timeout` is new |
| Its other numeric options | 4 | 1; two became constants |
| Pause compensation and failure detection | Its own | `src/rpc` |

The rule is one comparison, but its inputs keep some structure. The prediction has three cases (silent,
waiting for servers, computing), and the budget admits one probe at a time while no comparable attempt
has finished.

## The prediction

The remaining time is what is left of the worker's usual time, plus twice the overrun. That one formula
reproduces both "overdue" and "outpaced". It is 10 s late at an overrun of 3.3 s, which replaces the 4 s
deadline. Times are per unit and scale with `AttemptState::unit_count`.

## Results

`build/scheduling_ablations`: 800 simulated workers, 250 ms units, one seed. A cell is efficiency /
repeated work.

| Scenario | Before | After | Longest reassignment after |
|---|---|---|---|
| no faults | 0.992 / 0.00% | 0.992 / 0.00% | 0.0 s |
| night | 0.992 / 0.00% | 0.992 / 0.00% | 0.9 s |
| 60x silent | 0.992 / 0.00% | 0.992 / 0.00% | 0.9 s |
| 40% at 55% | 0.993 / 0.00% | 0.993 / 0.00% | 0.0 s |
| 2% at 5% | 0.991 / 1.98% | 0.991 / 2.00% | 0.0 s |
| half silent | 0.993 / 0.00% | 0.993 / 0.00% | 0.9 s |
| hangs | 0.992 / 0.00% | 0.992 / 0.00% | 0.0 s |
| log-normal 0.5 | 0.987 / 0.15% | 0.983 / 0.12% | 0.0 s |
| log-normal 1.0 | 0.348 / 0.86% | 0.347 / 0.66% | 7.3 s |

A backup for the window's sake, as in "hangs", is not timed; `min_clock` stood still for 1.2 s there.

Other runs of that simulation, in which the end of a pull is not reported, as with real workers:

| | Before | After |
|---|---|---|
| Backups among the first 16 units of 30 s | 16 | 3 |
| `reassignment_count` in a night of 300 s with 4 revocations | 71 | 4 |
| The same with 2% of the workers at 5% speed and no revocation | 347 | 0 |
| Efficiency when half the fleet hangs | 0.964 | 0.981 |
| Efficiency when ten workers are cut off from the servers | 0.982 | 0.991 |

The three backups are probes: before any unit has finished, a long unit and a hang look alike. A job
with `--compute-time-ms` starts with that estimate.

A tick with 10,000 workers and 2 s units, over three alternating runs on a shared machine:

| | Before | After |
|---|---|---|
| All busy | 0.9-3.1 ms | 0.4-0.9 ms |
| Server outage | 3.6-5.5 ms | 0.8-1.1 ms |
| Half the workers fail every unit | 4.1-6.1 ms | 0.7-1.1 ms |
| 96% idle | 0.4-0.7 ms | 0.02-0.04 ms |

An event takes about 1 us in both.

On real processes (`benchmarks/scheduling/run night silent-revocations --workers 400 --servers 2`;
emulated compute; one run each, side by side on a loaded machine; all exact):

| | Version 0.1.0 | After |
|---|---|---|
| Night: efficiency | 0.995 | 0.994 |
| Night: `reassignment_count` for 10 revocations; backups | 88; 10 | 12; 17 |
| 176 silent revocations in 200 s: efficiency | 0.998 | 0.999 |
| The same: longest reassignment | 1.03 s | 1.00 s |

In the second scenario the coordinator, etcd and the servers used 22-49% more CPU time than before. In
the night they were within 6%. The cause was not found.

## Wrong guesses

- **A worker that last reported a pull is still waiting.** The end of a pull is reported only with the
  next heartbeat, so healthy units got backups in the cluster simulation. A wait now counts toward the
  window only as far as a report confirms it.
- **The window applies to every attempt.** A 100 s unit got 9 backups. A late backup suggests a unit
  that is slow everywhere, so only the deadline, doubled each time, applies to it: at most 5.
- **The charge for a backup matters under mild tails.** Log-normal 0.5 gave 0.979 when it was the
  predicted remaining time and 0.988 when twice the time so far, but an unrelated change then gave
  0.983. That is the noise of one seed; without backups it is 0.984.
- **Any worker not known as slow can take a backup.** With one partition per worker and 2% at 5%, five
  seeds gave 0.916-0.984. Skipping workers that have just lost a unit gives 0.989-0.990, as before.
- **The unconfirmed recovery can simply go.** A unit that moves to a worker which has just gone silent
  then waits 0.84 s. A queued retry is now recalled as soon as its start is overdue, and an unanswered
  recall revokes it, which repeats no work and is again under 0.5 s.
- **Skipping a worker in the tick is enough.** Walking the map still took 1.9 ms of 2.1. The due times
  are now an array, and long delays are polled less often.
