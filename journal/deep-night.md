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
With runs of 85 ms, the next report was usually that of the push, so pulls did not overlap with computations. Now a worker's runs start one compute time apart, which needs no report.
Runs were also always of the greatest length, because the least was the time of an exchange; now they are the worker's share of the limit, down to a quarter of the greatest.

M examples/s in the first 18 s of the job, almost without a ramp; each figure is one run:

| Rounds | Before | With runs of at most 11,500 rows | Both changes |
|---|---|---|---|
| 1,000 | 4.2; 4.4 | 2.2, with a server at 176 ms | 4.2; 4.2 |
| 750 before, 700 after | 5.4 | 5.0 | 5.1; 5.0 |
| 500 | 5.6 | | 6.0; 5.9 |

Shorter runs gained nothing here: they raised the bytes that workers send from 231 to 325 for each example, and the links were already full.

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
