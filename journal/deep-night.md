# The deep night

## Questions for a fleet

1. [A quarter of the night](deep-fleet.md) was limited by latency, and a push waited up to 108 ms for one server. Is that time spent in the server, on its link, or in the worker?
   Processes on one machine have no link, and too few cores for the workers. A quarter of the fleet, with timing probes, can tell.
2. Does the whole night, from remote Parquet to a bucket, take 300 s with 75% of the workers' compute-only rate: cold, warm, and through the loss of a zone? That needs the whole fleet.

## Where a round goes

6 servers and 44 workers of 4 cores, which is a quarter of the night's live fleet; generated rows, no revocations, at `906986d1` with probes. These AMD EPYC machines took 22 us for an example,
where [the earlier ones](deep-fleet.md) took 39, so the workers alone could do 8.0M examples/s. They did 4.4M. Means of 4,200 runs of 14,000 rows:

| Step | ms | Of that, inside a server |
|---|---|---|
| Pull | 30 | 3 to 8 |
| Compute, with coding | 90 | |
| Stage | 49 | 2 to 8, nearly all for the WAL |
| Commit, which is outside the limit on rows in flight | 78 | |

**The time is on the links.** A server's machine moved up to 280 MB/s, and its tunnel took a core for that, beside the server's 1 to 1.5. The slowest server had lost 35% of its CPU time to other tenants.
With more rows in flight, the rate stopped at 5.6M/s, or 400 MB/s for each server. So bytes limit the rate, and latency only below that.

## Grants and run lengths

The coordinator is not told when a pull ends. It granted a worker's next run a pull's time before the predicted end of the computation, but counted no compute time until a report showed that phase.
With runs of 85 ms, the next report was usually that of the push, so pulls did not overlap with computations. The first fix started a worker's runs one compute time apart, which needs no report.
Runs were also always of the greatest length, because the least was the time of an exchange; now they are the worker's share of the limit, down to a quarter of the greatest.

M examples/s in the first 18 s of the job, almost without a ramp; each figure is one run:

| Rounds | Before | With runs of at most 11,500 rows | Both changes |
|---|---|---|---|
| 1,000 | 4.2; 4.4 | 2.2, with a server at 176 ms | 4.2; 4.2 |
| 750 before, 700 after | 5.4 | 5.0 | 5.1; 5.0 |
| 500 | 5.6 | | 6.0; 5.9 |

Shorter runs gained nothing here: they raised the bytes that workers send from 231 to 325 for each example, and the links were already full.
With [fewer bits](sparse-wire.md), the same three settings gave 4.1 to 5.2, 5.6 and 6.1 to 6.2M/s. Running the computing threads under `SCHED_IDLE`, so that the network's threads preempt them, changed no latency.

**Spacing lost to granting at once.** On 24 servers, a pull took 64 ms on average and 143 ms at p90, against 85 ms of computation, so a grant that is on time for the mean leaves the cores idle.
Now a worker always has a second run if the limit allows, and workers with no run come first. One quarter-size job on Parquet alternated every 10 s: spaced 5.6, 5.9, 6.2, 6.0; at once 5.8, 6.3, 6.3, 6.5, 6.1M/s.
A run then waits about 50 ms for the cores, within the same limit on rows in flight.

## Rounds

`higher_order,max_cardinality=200000` with seed 1 on that fleet, one run each. The two sizes have different held-out rows.

| Rows | Rounds | Ramp | Held-out log-loss | Start to exit, s |
|---|---|---|---|---|
| 750M | 1,000 | 1/32 of the committed rows, from 1/32 of the limit | 0.38452 | 152 |
| | 700 | 1/8, from 1/16 | 0.38462 | 137 |
| | 500 | 1/32, from 1/32 | 0.38480 | 134 |
| | 500, with a dense rate of 0.4 | The same | 0.38477 | 137 |
| 100M | 1,000 | The same | 0.38823 | 73 |
| | 500 | 1/8, from 1/16 | 0.40440 | 42 |

So 500 rounds cost a large job 0.07%, and a smaller one a whole term of the generator.

[Centering the embeddings' gradients](deep-rounds.md) removed that difference: 0.38820 at 100M rows and 500 rounds.

## The first whole night

At `918f0603`, with 500 rounds and a ramp of 1/8: the last commit came after 236 s, at a steady 18M examples/s and at most 21M.

- **The last 13% of the rows took 77 s.** A taper also keeps a unit from starting until the oldest uncommitted one is at most as far behind it as the job's end is ahead. A worker trains a part of a file in order,
  for about 5 s, so each halving of the remaining rows took that long. Generated rows have no parts, and did not show it. `dcn`'s rates decay anyway, so it now has no taper.
- **The staleness window stopped the fleet twice, for about 6 s,** behind slow workers. It is now a quarter of the job, instead of a sixth.

  | `split_ablations dcn`, three seeds | Seconds |
  |---|---|
  | 25 clocks, with the taper | 197, 205, 202 |
  | Without it | 131, 132, 136 |
  | 16 clocks (chosen) | 129, 130, 129 |
  | 12 clocks | 127, 129, 133 |

- **Pulls queued behind applies:** 4 ms inside a server at the median, but 20 to 68 ms at p90, and a pull waits for all 24. Reads now overtake them.
- **The export went through the submitter, and the run was stopped at 330 s.** Each server had another MinIO machine as its endpoint, which the submitter cannot know to be one store. Give all the same host name.

A warm-started second night was stopped after a third of its rows. At 65 s, the zone with the active coordinator was cut off, with 8 servers and 58 workers.
Commits stopped for 1.3 s, the slowest reassignment took 2.4 s, no healthy server was evicted, and every shard had two replicas again after 30 s.

## The night with those changes

At `fce3d3ef`, with default options: 206 s cold, 221 s warm and 252 s through the loss of a zone. [benchmarks.md](../docs/benchmarks.md#the-deep-night) has the table.
The three jobs ran in that order on one fleet, after a job of 85 s that added the workers in steps. On fresh machines a job is slower for its first 20 s, probably while their memory is first touched.
In the third, shards were under-replicated from 36 s, before the fault; the log that would say why was destroyed with the zone.
Compute-only rates are from the 133 workers that survived it, less 2% for the slow ones.

All fleets of this entry and of [the largest table](transfer-rates.md) took 835 core-hours. Starting 224 machines takes three minutes, and so costs as much as a night.

## The distance to the roofline

**The target of 300 s is met, and that of 75% of the compute-only rate is not.** These machines' gradients alone would take 86 s, so 75% means 115 s from start to exit.

| Part of the cold night | s | Limit |
|---|---|---|
| Planning and the first reads | 8 | Serial steps on the submitter |
| Training | 157 | 500 rounds of about 0.3 s |
| Export of 21 GB, with validation | 41 | MinIO on 16 machines with tunnels. The other two exports took 21 and 26 s. |

- A round is the 6M rows in flight over the rate. Workers spent 39% of their time waiting for pulls and stages, each of which waits for the slowest of 24 servers.
  With 6 servers and the same load for each, a quarter of the fleet reached about 6.3M examples/s, or 70%.
- Overtaking reads and earlier grants were not measured separately on 24 servers. Together they raised the steady rate from 18.3 to 19.8M/s, on other machines.
- The whole worker takes 23 us for an example, so busy workers would reach at most 83%.
- **Untried:** a second request to the other replica when a pull is late; placing each shard's reads on fewer servers; 400 rounds for the largest jobs; exporting during the last rounds and then only the changed rows.
