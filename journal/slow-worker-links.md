# A worker is as slow as its whole attempt

## The problem

The clock window advances at the latency of the slowest attempt in it. The scheduler knew only compute times, so
[workers behind slow links](bugs/slow-link-workers-hold-the-fleet.md) left less than half of the rate that their loss would.

## The rule

A worker's link is slow if a usual run with its wait for servers takes over twice as long as one with the median wait of recent commits.
The median is over commits, not workers: slow workers are the reference only if they do most of the work, and then removing them would not pay.

Such a worker is `slow` wherever a slow computation would make it so, and its waits are omitted from the estimates of the servers. It holds one attempt for each slot.
Its backups are outside the budget, since its units are known to be short elsewhere. No new mechanism decides whether to remove it: an attempt that would block the window gets
a backup, and one that loses suspends its worker with the existing backoff. With a wide window nothing is backed up, and the link adds its rate.

## Results

Units/s in the simulation, one seed: 36 workers, 200 ms units. Twelve workers have slow links, which four share; without them the rate is 119 (86 with the bound 0).

| Job | Link of 150 ms for a unit | Of 500 ms | Of 2 s | 0.5 s more for each pull and push | 1.5 s more |
|---|---|---|---|---|---|
| 36 partitions, bound 3 | 122 to 137 | 44 to 119 | 109 to 119 | 102 to 118 | 112 to 119 |
| The same with local input | 124 to 136 | 42 to 113 | 90 to 118 | 102 to 121 | 43 to 119 |
| 720 partitions | 139 to 138 | 125 to 125 | 120 to 119 | 136 to 129 | 126 to 122 |
| 30 units in flight | 90 to 123 | 60 to 118 | 115 to 118 | 75 to 118 | 60 to 118 |
| The same with local input | 90 to 105 | 58 to 117 | 117 to 118 | 73 to 117 | 58 to 118 |
| Splits, 60 units in flight | 111 to 138 | 48 to 125 | 62 to 120 | 102 to 129 | 48 to 123 |
| 36 partitions, bound 0 | 50 to 49 | 18 to 65 | 16 to 42 | 30 to 78 | 11 to 69 |

**The bound 0 misses 80%.** Each suspended worker tries again after 5 s, and its backup delays that clock. With 24 slow workers they have most of each clock's commits, none is slow, and the rate is as before: 4 to 49 against 58.

## What was tried

| Variant | Result |
|---|---|
| One short wait ends the slow state | 100 units/s on real processes, against 116 with three. A saturated link is fast as soon as its workers are suspended, and they then queue 18 pushes again. |
| A slow link's attempt limit follows its own wait, as the fleet's does | 78 instead of 105 with local input and 30 units in flight: it holds more of that limit. |
| The lower quartile instead of the median | 44 instead of 11 with 24 slow workers and the bound 0, but overloaded servers with exponential delays caused backups and reassignments of 1.1% of the units. |
