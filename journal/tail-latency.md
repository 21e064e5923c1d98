# Tail latency and the spacing of checkpoints

## Problem

The goal: at 80% of the peak rate, p99 from pull to commit is at most 3 times the median, through table growth and checkpoints.
It had never been measured. On 24 saturated servers of two cores, the rate fell by a third for 1 to 2 s in every 10: a server
whose WAL reached its limit checkpointed all its replicas, four at a time.

## Options

| Option | Verdict |
|---|---|
| One checkpoint at a time | Not built. On a busy disk one writer can fall behind the WAL, which stops grants. |
| Rounds as before, paced by the WAL's size | Not built. The first replicas of a round drift together again. |
| Each replica as late as an even spacing between 1 and 1.5 times the limit allows | Chosen. Overdue replicas still start together, and the overload limit of 2 is unchanged. |

A cycle is now nearly 1.5 times the limit, so there are fewer checkpoints. The price is that the WAL stays near that size,
and a restart replays more of it. Neither the restart nor the fleet's dips were timed again.

## Results

`benchmarks/tail_latency`: 16 cores of a Zen 3 virtual machine, synthetic Zipf keys, and a table that grows to 42M rows. Every model was exact.

| Version | Peak; paced M keys/s | Checkpoints | Median, ms | p99, ms | Ratio |
|---|---|---|---|---|---|
| Bursts, on a busy host and with slower lookups | 37.6; 30.0 | 96 | 31.1 | 131.0 | 4.21 |
| Spaced | 58.6; 46.7 | 73 | 15.7 | 33.2 | 2.11 |
| | 57.1; 45.4 | 69 | 17.1 | 38.8 | 2.26 |
| | 60.7; 48.3 | 68 | 17.9 | 60.2 | **3.36** |
| Spaced, 8 cores of a Zen 5 | 28.2; 22.5 | 73 | 23.4 | 54.3 | 2.32 |

One run of four misses the goal, and its cause was not traced. The first row differs in more than the spacing, so it does not
show that change's gain by itself. The time starts at the pull, so it excludes a unit's wait for a worker that is behind its schedule.
