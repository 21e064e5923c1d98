# Parts of splits, for heavy models

## Problem

A slow model's split is cut into parts, and each part downloaded its row group again: 207 times the input with 64 workers on four
row groups. The real DeepFM example kept about 10 of 64 workers busy there.

pyarrow writes no page index by default, so a page is found only through all earlier headers of its column. Our estimate of a
part's last byte also had a margin of 2.25 MiB, which is more than most columns.

## Options

| Option | Verdict |
|---|---|
| Estimate the margin from the footer's page counts; double a range that turns out short | Kept |
| Keep the bytes of a worker's last two splits | Kept. It also serves compressed objects and shuffled splits. |
| A seek hint: a reader reports each column's page at its part's end, and the coordinator attaches the nearest hint to an assignment | Kept. It has 1 KB, and losing it costs only bytes. |
| Alternate between the next few splits, so that the previous part's hint has arrived | Kept. Three pairs of runs with 3 row groups per worker read 8 to 18% less; no gain with 4 row groups in all. It uses up part of the window: with 2 parts per worker, one run fell to 0.854. |
| Fetch only the page headers | Not built: about 1,250 requests per part, in 31 round trips |
| Guess a page's offset | Not built: a header does not give its first row |
| The planner indexes the pages | Not built: it would read all of a small input, and not help a larger one |

The first three were measured only together: from 207 to 34-42 times. The rest was the scheduler:

- A retry took all the unassigned units that followed it, a whole row group, which then moved from worker to worker.
- A slow worker's part always moved, because any other worker would finish it sooner, and the slow one then got the next. It now
  moves only if the others would run out of assignments first.
- A part had to compute for three times its read, so few of DeepFM's parts fitted into the window. That minimum now applies only
  to the shrinking parts at a job's end.

Simulated, with 100 workers of which 3 are slow:

| Parts per worker in the window | The night: efficiency; relative number of reads | The same if slow parts always move | 40% of the workers at 55% speed |
|---|---|---|---|
| 2 | 0.989; 2.2 | | 0.886 |
| 3, chosen | 0.992; 3.8 | 0.992; 10.8 | 0.993 |
| 4 | 0.992; 5.2 | 0.992; 13.0 | 0.993 |

## Results

Real processes with emulated compute and default planning, on one machine of 8 cores, at 153684b. The store adds 30 to 100 ms, and
each file is one row group of 1.25M rows without a page index. The first two rows are `benchmarks/scheduling/run remote-night`
and `remote-revocations`. The figures of 3fa9c10 are from a loaded machine and a store of one process.

| Workers | Files | Faults | Efficiency | Times read | At 3fa9c10 |
|---|---|---|---|---|---|
| 100 | 50 | All those of 800 workers' night, for 600 s | 0.999 | 5.3 | |
| 100 | 12 | 60 times the revocations, all silent; 3 slow; 120 s | 0.958 and 0.952 | 15 and 16 | |
| 64 | 4 | The same, for 30 s | 0.993 | 24 | 0.996; 207 times |
| 16 | 48 | 3 silent revocations in 30 s; 1 slow | 0.993 | 1.85 | 0.885; 1.69 times |

The second row loses its 4% in the first 12 s, while 100 workers make their first read on 8 cores. A third run of it exhausted
the machine's 32 GiB during that start.

## DeepFM

`benchmarks/remote_deep_model` runs 64 workers of the example on four remote row groups. Workers that hold an attempt, in each
tenth of the training; one run each:

| Options | Machine | Busy workers | Times read per epoch |
|---|---|---|---|
| `--epochs 4 --no-in-flight-limit` | 10 shared cores | 18, 49, 57, 63, 64, 64, 64, 64, 64, 61 | 15 |
| Defaults: 25 epochs, about 97 units in flight | 32 idle cores | 16, 29, 29, 42, 19, 15, 13, 8, 5, 2 | 2.6 |

The second run misses the goal: its workers waited for 68% of their time, and `status` blamed staleness. The cause is not
established. The suspects are the limit's taper, which also narrows the window, and parts that stay too long for that window.

## Open

The excess is now 0.1 to 0.2 GB for each worker in all four rows, so it is a large factor only with fewer row groups than workers.
In the third row, a third of it is the first parts, which have no hint yet, and most of the rest is pages of 20,000 rows for parts of 3,000. Short first
parts would help that row, but add reads to the fourth. A part takes a request for each column.
