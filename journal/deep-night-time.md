# Where the deep night's time goes

## Questions for a fleet

[The first nights](deep-night.md) took 206 s, where the gradients alone need 86. Only a quarter of the fleet had timing probes, and it has neither 24 servers to wait for nor their slowest one.

1. In the whole night, when do half, 90% and all of the machines finish each phase, and what do they do or wait for until then?
2. Is the server that a run waits for always the same one, or a random one? The first calls for moving shards, and the second for repeating requests.
3. What do a second request for a late pull, reads from fewer servers, and fewer rounds each gain? What do fewer rounds cost on 3 billion rows with higher-order terms?

All three depend on the fan-out and on the links' load, so they need all 24 servers and 200 workers. Short jobs on the same fleet answer the third.

4. The whole fleet's short jobs were too noisy for the third question, and its generator is linear. What do 333 and 250 rounds cost with higher-order terms, and what do
   CUBIC and second requests gain when they alternate within one job? One machine cannot train enough rows, and has no links. Three quarter-size fleets side by side, with two jobs each, can tell.

## Before the speed work

One cold night at `65032c23` with timing probes, on [the usual fleet](../docs/benchmarks.md#the-deep-night). These Zen 4 machines were much slower than the first nights': a gradient took 36 us (28-51), not 19, and other tenants took up to half of a machine's time.
`record_machine.py` and `summarize_time.py` in `benchmarks/fleet` made the table.

**It was stopped at 330 s, with one server's export unfinished. The limit is 159 s:** 3 billion gradients on the 173 live workers, at each machine's `dcn_speed`, less 2% for the throttled ones. Nothing else needs as long, and all else could overlap with it:
the servers' 2.9 us for an example are 91 s on 96 cores, their 273 bytes are 114 s at 300 MB/s each, and the export is 13 s at the store's best 1.6 GB/s.

| Phase | Half, s | 90% | The last | Until the 90% | Why the last were last |
|---|---|---|---|---|---|
| Start: a worker's first commit | 13.0 | 14.7 | 17.7 | Workers 87% idle, waiting for the submitter, which planned for 7.7 s | Not traced; the ramp starts with a quarter of the rows in flight |
| Training: its last commit | 281.8 | 283.3 | 285.6 | Workers: a run computing 73% of the time, pulling 12%, staging 2%, without a run 12%, which is the limit on rows in flight. CPU: spotps 66%, tunnel and kernel 5%, stolen 3%, idle 21%; 22 MB/s. Servers: 36%, 19%, 10%, 35%; 131 MB/s; disk busy 25%. | More work: five machines of ordinary speed trained the last parts of files, in order |
| Export: a server's last shard | 326.6 | 327.8 | Over 330 | Servers 91% idle, 99% of their time waiting for the store. One of its 16 machines sent and received 490 MB/s throughout. | That server's writes made no progress for 20 s, and its shards then went through the submitter |

| One run, ms | p50 | p99 | One server's request: p50 of the median server; of the slowest |
|---|---|---|---|
| Pull | 77 | 380 | 12; 76 |
| Compute, with the wait for the worker's other run | 220 | 545 | |
| Stage | 99 | 498 | 13; 95 |
| Commit | 106 | 249 | |
| All | 537 | 1,161 | |

- **Training: the machines mostly computed, and otherwise waited for the slowest of 24 servers.** No server was the slowest in over 16% of the stages; the three most often had 20% to 25% of their time stolen.
  Inside a server, a pull took 1 ms at the median and 30 to 140 at p99.
- **Export: validation saturated the link of the machine that has its file.** Every stripe of the store includes that machine.
- In later jobs of 20 s, one machine had become slow, and was the last in 66% to 88% of the stages. Their rates, 8.9 to 13.4M/s, showed mostly that machine.

## Rounds, runs, congestion control and second requests

Three fleets of 6 servers and 44 such workers; `higher_order,max_cardinality=200000`, 750M rows, single runs.

| Rounds | Held-out log-loss, seeds 1 and 2 | M examples/s |
|---|---|---|
| 500 | 0.38463; 0.38151 | 3.8; 3.6 |
| 333 | 0.38462; 0.38152 | 3.9; 3.9 |
| 333 and 250, with a dense rate that is constant for 60% of the job; seed 1 | 0.38473; 0.38475 | 4.1; 4.0 |

**Wrong guess: that fewer rounds alone put more rows in flight.** A worker has at most two runs, of at most 17,000 rows, so these jobs had fewer windows but the delay of 535 rounds. Runs must grow too.

Within these jobs, BBR and CUBIC alternated every 7 s, with and without a second request for late pulls. Every combination had the same rate within 3%: with 6 servers a pull took 19 to 30 ms, and the workers were saturated.

5. With runs of 26,000 rows, what do 333 rounds gain on the whole fleet, and cost in four quarter-size jobs on the same machines? With 24 servers, what do second requests, reads from fewer servers,
   and the servers' shorter waits gain when they alternate within the night? Is the export now at the store's limit, and where does a warm start's time go?

## A night with the experiments

At `f444abba` with probes, 333 rounds, runs of 26,000 rows and the [validation's fix](start-and-end.md); 178 live workers whose gradients took 20 us (15-30). **205 s, where the limit is 85.** Log-loss 0.11502.

| Phase | Half, s | 90% | The last | Until the 90% | Why the last were last |
|---|---|---|---|---|---|
| Start | 9.7 | 11.0 | 14.7 | Workers 84% idle; planning took 4.9 s | Not traced |
| Training | 167.3 | 169.5 | 172.9 | Workers: computing 71%, pulling 19%, staging 9%, never without a run. Servers' CPU: spotps 36%, tunnel and kernel 22%, stolen 9%, idle 32%; 195 MB/s. | More work: each trained the rest of a part of a file |
| Export | 192.1 | 195.2 | 202.1 | Servers 88% idle, waiting for the store, whose machines were 62% idle at 121 MB/s each | Three servers' uploads took 7 s longer |

More rows in flight only lengthened the queues: a stage took 105 ms and a commit 128 at the median, and the steady rate stayed at 19.8M/s. **The three machines with a coordinator were the slowest in 46% of the stages.**

Each of these alternated with the base within that night. Means, in ms:

| Change | Pull | Stage | Grant to staged | Verdict |
|---|---|---|---|---|
| None | 93 | 103 | 379 | |
| A late quarter of a pull is requested again from the other replicas | 94 | 156 | 436 | **A loss.** The slow servers are saturated, and get 19% more bytes to send. |
| The shards without a local replica are read from one other zone | 96 | 107 | 393 | No gain. Slow replicas are avoided anyway, so a pull still had 22 servers. |
| Both | 77 | 184 | 438 | |
| Reads between two commits of a replica's pass, and a second WAL stream | 95 to 91 | 139 to 130 | 418 to 405 | 3%, near the noise |

My first version of the second request also forgot the latency of the loser. The slow server then looked fast, and was asked in 85% of the pulls instead of 14%.

Then the coordinators moved to three other machines. Generated rows, 175 workers, no revocations, alternating jobs of 26 s:

| Rounds, rows in a run | M examples/s | Bytes for an example | Held-out log-loss of `higher_order`, 750M rows, seeds 1 and 2 | Of the night |
|---|---|---|---|---|
| **500, 17,000** | 21.1; 21.7 | 268 | 0.38463; 0.38151 | 0.11496 |
| 333, 26,000 | 23.2; 23.0 | 219 | 0.38496; 0.38167 | 0.11502 |
| 250, 26,000 | | | 0.38501, with the delay of 333 | |

**500 rounds stay.** 333 are 8% faster and 0.04% to 0.09% worse, which is up to half of the quality target, and no reference of this size could show that the rest suffices.
With noise-free labels, 250 rounds missed a whole term of the generator, at 5.7%, in one of four runs. Trying 333 takes two constants in `dcn/planner.cc`: `kMinRoundCount` and `kMaxRunRowCount`.

## What stands in the way

- **The slowest of 24 servers.** The median server answers in 15 ms, and the slowest in 100. A stage needs every replica, so only a third copy could replace a slow one, which is another commit protocol.
  By second, a server with under 0.1 stolen cores took 3 ms for a pull and 2 for its WAL; with over 1.2, in 12% of the seconds, 17 and 16. Without any time inside the servers, a pull would still take 69 ms instead of 98.
- **The rows in flight,** which quality limits, turn that latency into idle workers.
- **The worker beside its gradient:** 22 against 20 us on the fast machines, 41 against 36 on the slow ones, and the tunnel's 6%. On Zen 4, oneDNN's products are 81% of the gradient, and take 24 us where the peak allows about 20.
  In the 8-bit path, `vpdpbusd` could save at most 15%, which would only draw level with bfloat16.
- **The last parts,** about 5 s. A file is one row group, and a part must compute for three times as long as its read. Smaller row groups would shorten it.

## The final code

Questions for one more fleet, with the coordinators on machines of their own:

1. Where does the night's time go now, cold and through the loss of a zone, and how long does a warm start wait?
2. What are the rate and the training loss with 100, 200, 400 and 800 worker cores?
3. With 800 one-core workers, what is the rate, and does the loss of the active coordinator's machine evict a server or stop commits for over 3 s? One machine cannot run 800 real workers.

The cold night at `feab5919`, with default options, on machines as slow as those of the first table (36 us; 26-53). **283 s, where the limit is 159 s, counted as there: 1.8 times the limit.**

| Phase | Half, s | 90% | The last | Until the 90% | Why the last were last |
|---|---|---|---|---|---|
| Start: a worker's first commit | 14.9 | 16.1 | 20.0 | Workers 87% idle, waiting for the submitter. It planned for 10 s, with 43% of its time stolen; the next job took 4.5 s. | Slower machines: three of the five throttled workers |
| Training: its last commit | 250.3 | 251.5 | 253.5 | Workers: a run computing 89% of the time, pulling 4%, staging 1%, without a run 6%. CPU: spotps 78%, tunnel and kernel 5%, stolen 3%, idle 10%; 25 MB/s. Servers: 40%, 20%, 7%, 32%; 155 MB/s; disk busy 26%. | Not traced; in the other nights, the last parts of files |
| Export: a server's last shard | 273.7 | 277.1 | 279.9 | Servers 88% idle, waiting for the store, whose machines moved 138 MB/s each and were 46% idle | Waiting for the store. The last three share a MinIO endpoint with another server. |

| One run, ms | p50 | p99 | p50 before |
|---|---|---|---|
| Pull | 46 | 234 | 77 |
| Compute, with the wait for the worker's other run | 272 | 612 | 220 |
| Stage | 71 | 354 | 99 |
| Commit | 21 | 54 | 106 |
| All | 429 | 969 | 537 |

Against the first table, training took 240 s instead of 275, and the export 26 s instead of over 45. The machines differ, and the changes were not separated: the commit's time points to the coordinators' own machines.
The 17 backups of uploads started 23 s into an export of 26 s, and can have gained little.

**On these machines the workers are now the limit:** even if they were never idle, 41 us and the tunnel would allow about 82% of the compute-only rate. The other 43 s are the start and the export, in which they are idle.

- **Through the loss of a zone, 369 s: the 300 s are missed** on these machines, whose remaining workers need 197 s for the gradients alone. The export from 16 servers took 42 s.
  At 176 s, a server that stalled intermittently was also evicted; its replicas had moved 15 s later.
- A warm start on those 16 servers loaded for 19 s, and had its first commit after 26 s.
- **800 one-core workers reach about half of the rate of 200 larger ones,** where the emulation had 72%. Their runs have a quarter of the rows and the same dense layers: 655 bytes and 5.1 us of the servers for an example.
  Merging the pushes of several workers before they reach the servers would be another protocol.
- Only rates were measured for 25 to 198 workers. Whole jobs for their losses did not fit the budget.

The four fleets of this entry took 940 core-hours.

## The last parts

In `split_ablations`, the night's rate fell from its full value to zero over 14 s, for 4 s of work. A part was only divided if it was twice the shortest part, which computes for three reads,
and a part that moved whole was only raced from the same unit. Now, once no unit is unassigned, an idle worker takes so many of a busy one's last units that both finish together.

| Variant of "dcn, 16 clocks" | Seconds, three seeds | Bytes read over the input's |
|---|---|---|
| Before | 129.1, 128.9, 135.6 | 1.07 to 1.08 |
| Parts shrink with the rest of the job, down to the time of one read: to a worker's share of it | 129.4, 132.0, 131.3 | 1.10 to 1.11 |
| To half of that share | 125.8, 128.9, 132.0 | 1.13 to 1.15 |
| **Idle workers share the last parts** | 122.8, 124.8, 128.2 | 1.12 |

The other five variants of `dcn` gain 1% to 19%, and "measured fleet" with 25 and 200 workers is the same within 4%. This has only been simulated.
