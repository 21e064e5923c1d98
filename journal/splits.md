# Assign early, grant late

## The problem

One grant stood for a read, a pull and push, and a share of the limit on units in flight. A read wants a
whole row group, seconds ahead. A push wants 100,000 rows or more. The limit should count only from pull to
commit. With 3e9 rows of Parquet, 25 machines ran at 10.5M rows/s, and 800 were 3% done after 190 s.

## The decision

Each uncommitted unit is unassigned, assigned to one worker, or in one leased run. Safety is checked at the
grant alone: a new run must consist of open units, and a backup must equal its run. Several workers may
therefore hold the same units, and a move takes nothing from the first of them.

**Every report lists all that the worker holds**, under the sequence number of the last assignment that it
has seen. Units that it lacks become unassigned, and unassigned units that it holds become its own. That one
rule covers releases, lost messages and a failover. Events for each (ready, released, restored) were
rejected before they were built, because each needs its own recovery from loss.

Removed: partition affinity, the partition table, runs without a lease that counted as in flight, and the
special case for a probe's worker. No backup now goes to a worker with a late attempt, which covers the last.

## What each part gains

`build/split_ablations`: the production scheduler with modelled machines, 3e9 rows in 2,400 equal splits,
3.6 revocations per worker and hour, 2.5% of the workers at 30% speed. The store's limit is 36 s and the
servers' 31 s. Training seconds, three seeds:

| Fleet | Seconds | Without one part |
|---|---|---|
| 25 x 8 threads | 40 | |
| The same, with machines that differ twofold and slower reads | 45-47 | Order of reads: 48-54. Moves: 48-52. |
| 200 x 1 | 42-43 | |
| The same with 0.8 silent revocations a second; a third replaced at once | 43-46; 43 | |
| 800 x 1 | 42-43 | Concurrency limits: 63-65. Spacing of reads: 46-47. Moves: 42-43. |
| 800 x 1, log-normal split sizes (sigma 0.5) | 46-51 | Order of reads and moves of overtaken reads: 52-58 |
| 800 x 1, a store ten times as fast | 35-36 | Long runs (4 units, not 64): 132. The taper costs 1-2 s. |
| Generated rows, 25 x 8 and 800 x 1 | 32 and 32 | |

Reads are 1.01 to 1.06 times the input.

- **Concurrency limits.** 800 workers would start 1,600 reads, and none would finish for 24 s. The limit
  grows until latency is 1.5 times its lowest. The same class limits the runs that wait for servers.
- **Spacing.** Equal splits that start together finish together, and the store was idle while all were decoded.
- **Order of reads.** On 25 real machines, one at 30% speed stopped the window for 8 s, and nothing moved: the
  mean read took as long as the window, so a move never seemed to pay. A read now starts as much earlier or later
  as it is expected to be longer, and is repeated once later units have taken a quarter of the window.

## Run length

25M generated rows, `lr`, 8 workers on 8 cores of a loaded machine, three runs each. Only CPU time is comparable.

| Least runs in flight; least compute time | Runs | User CPU seconds |
|---|---|---|
| 16; 40 ms | 346-377 | 21.5-24.7 |
| 8; 40 ms | 251-313 | 20.0-24.7 |
| 8; 250 ms | 196 | 19.5-21.5 |
| 4; 250 ms | 114-123 | 17.4-19.1 |

The choice is 8 and 80 ms. By the attempt times of that job, four runs in flight would leave a third of 16 idle
cores unused; that was not measured.

## Heavy models

64 real workers with 250 ms of emulated compute per unit, on four Parquet row groups behind a slow mock
store, one run of 50 s each: efficiency 0.998 with two slow workers and a warning, and 0.998 with a silent
revocation every 16 s. But they read 300 to 400 times the input, because each part repeats its row group's
download and parts shrink toward the job's end. [split-parts.md](split-parts.md) continues this.

## Wrong guesses

- **A long backlog is a reason to move a split.** A job that the limit on units in flight bounds then read 1.9
  times its input. A ready run must wait for nothing but its worker.
- **A moved split can be cut anew.** The two workers' runs invalidated each other, unit by unit.
- **A prepared run is not worth recalling.** Queued behind a hung computation it blocked a narrow window
  until the deadline: efficiency 0.70, against 0.99. Recalling one whenever a worker is idle lost too
  (0.91 against 0.94, with log-normal unit times).
- **A read that misses the deadline may overdraw the budget.** When half the fleet is lost, the store is
  saturated and every read is late. Only a hung read and the oldest unit overdraw.
- **The splits held beyond the window can follow the concurrency limit.** With a fast store both grew until
  every worker held four.
- **A worker may hold only one suspect.** One that was ready beyond the window then kept the oldest unit
  from its only candidate forever (simulation seed 1310).

## Planted bugs

Every second thousand of the simulation's seeds has input: slow, hung and failing reads, and runs that end
early or are ready out of order. `tools/check_mutations.py` keeps the first two.

| Bug | Found by |
|---|---|
| A run is granted although some of its units are not open | Seed 1024, a crash |
| Units that a worker dropped stay assigned | Seed 1049, liveness |
| A hung reader keeps its units | None of 5,000 seeds, where a hang seldom meets a read and outlasts 10 s; `SplitsTest` finds it |
| A worker accepts a grant for other units than its prepared run | None of 1,000 seeds; `HeldInputTest` covers it |

The first check of P4 demanded a new assignment within 10 s, and failed in 3 of 6,000 seeds. Those units were
far ahead, and the only healthy worker was full with earlier ones. The check excused that until the
next change.

## Interrupted units go first

`tools/check-history --scenarios splits --seeds 1 2` missed P4's 10 s in four of six runs. Three rules changed:

- **Overdue units are assigned first, beyond a reader's capacity**, to a worker without a late read. Those are an aborted
  run, a read that missed its deadline, and any other lost units after 5 s. Before, they only made all earlier units
  urgent, which filled the readers. A successor treats the unclaimed rest of a partly committed split as aborted.
- **An aborted run inside the window is granted first.** The rest of its split is not, so older units wait for one run.
- **A late read needs no move credit if its delay is isolated:** a read that started during the delay has finished, or
  no other worker is reading. Any other read that advances still needs credit, since the store may be saturated.

| Check, at a load average of 20 to 120 | Result |
|---|---|
| That command at the parent of 33eef35 | Five of six runs passed. One hung read was not repeated within 13 s. |
| The same at 33eef35, which changes nothing about reads | All six passed: reassignments within 9.3 s, repeated reads within 7.1 s, stalls up to 8.1 s |
| The same at 90769cf, where a report also lists an aborted run behind 64 older ones | Three of six passed. Two had a hung read that was not repeated within 13 s, and shuffled input stalled for 10.7 s. |
| `build/split_ablations`, before and at 33eef35 | 46 of 54 times are equal, and the others differ by -2.0 to +0.9 s |

[late-reads.md](late-reads.md) has the causes of those misses, and [one-core-workers.md](one-core-workers.md) later changes.
