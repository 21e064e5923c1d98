# Splitting the scheduler

`Scheduler` was one class with 143 methods and about 70 members in ten files. Any method could change any member, so a change to one rule needed a reading of all.

It is now a facade over parts, each of which uses only those before it:

| Part | Job |
|---|---|
| `JobProgress` | The job's shape, its winners, the window and the limit in flight |
| `WorkerFleet` | The workers and their health |
| `LeaseTable` | Open units, runs and leases: all that P2 needs |
| `SchedulerCounters`, `Failover` | The report's counters; what one term passes to the next |
| `RunLengths`, `WorkerQueues`, `WorkerChoice` | How much, in which order, and for whom |
| `ReadTracker`, `StandbyReaders`, `ReadAssigner`, `HeldUnitsTracker` | Reading |
| `AttemptTracker`, `Granter` | Ending and starting attempts |
| `StragglerPolicy`, `HangDetector` | Moves, recalls and backups; units that hang everywhere |
| `SchedulerStatus` | The status |

The apparent cycle was that every rule requeues a worker, while a worker's priority seemed to belong to granting and assigning. The priorities only read leases and timings, so `WorkerQueues` computes them below both.

`StandbyReaders` was [deleted later](bounded-rereads.md).

**No rule changed.** The traces of 150 simulation seeds and the outputs of `scheduling_ablations` and `split_ablations` are byte for byte the same as before.

**Cost:** about 1,100 more lines, mostly headers and constructors. `StragglerPolicy` still has separate rules for reads and attempts, and `LeaseTable` still exposes its maps to the policies.
