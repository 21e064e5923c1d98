# The deep night in 0.6.0

## Questions for a fleet

[The earlier nights](deep-night-time.md) left both sides a third idle. With 50% more rows in flight the rate stayed the same, which suggests that the slowest server is saturated, and not just late.

1. When the gradient is faster, what limits the rate: the servers' CPU time, their links, or the rows in flight? Where does a real server's CPU time go, its tunnel included?
2. Within the same limit on rows in flight, are fewer and longer runs faster? They have fewer distinct keys and dense layers for each example, but overlap less on a worker.

One machine has no links, and too few cores. A quarter of the fleet has the night's load on each machine: 6 servers and 44 workers of 4 cores.

3. With the faster gradient and servers, how long should a run be, and what does a pull gain if it need not wait for its worker's latest commit? Both depend on the fan-out, so this needs half of the fleet.
4. Do the 8-bit forward pass and the longer runs keep the log-loss of 750M rows with higher-order terms? One machine cannot train that many.
5. Do the integer jobs that [collapsed or evicted healthy servers](eviction-trials.md) now keep their rate and their servers, with 800 workers and 24 servers on separate machines? One machine has one disk and no power loss.
6. How long does the whole night take, cold and through the loss of a zone, and where does its time go? That needs the whole fleet.
7. That night's runs stayed short, because of a limit on their time. What do they gain without it on slow machines, and is the log-loss of the night's generator the same? A quarter of the fleet suffices.

All rows are synthetic, and every job has TLS, two replicas and fdatasync. The cloud chose the processors: Zen 5 for the first fleet, Zen 4 for the second, and Zen 3 for the whole fleet and the last one.

## What limits a faster worker

Zen 5, a quarter of the fleet, at `f1e61f1c`; single jobs of 28 s. A probe skipped the network for 45% of the batches, to emulate a faster gradient.

| Gradient | Rows in a run | M examples/s | Network bytes | Server us | Pull, compute and stage, mean ms |
|---|---|---|---|---|---|
| Real, 22 us in all | 15,000 | 6.5 | 263 | 1.51 | 28, 139, 27 |
| | 24,000 | 6.5 | 210 | 1.39 | 25, 165, 26 |
| Emulated, 13 to 14 us | 15,000 | 7.5 | 264 | 1.44 | 44, 74, 34 |
| | 23,000 | 7.3 | 211 | 1.34 | 40, 92, 44 |
| | 33,000, one for each worker | 7.6 | 185 | 1.20 | 30, 115, 38 |

A server's machine spent 28% of its time in our code, 10% in our system calls, 3% in TLS and 12% in its tunnel, and was 43% idle.
**Longer runs are free, and save a fifth of the bytes,** which matters where a server is saturated. These coordinators had one core, which was too little: commits took 40 to 87 ms, against 21 with four.

## Each change

| Change | Its own gain |
|---|---|
| [8-bit products with VNNI](dcn-vnni.md) | The gradient of 88 Zen 4 machines: 34.6 to 23.3 us. Nothing on Zen 3. |
| [The servers' lookups and updates](server-cpu-time.md) | A fifth of their CPU time on one machine |
| Four runs for three workers instead of six, of up to 34,000 rows instead of 17,000 | Zen 4, two jobs each: 5.7 and 5.3M examples/s against 5.2 and 5.2; 200 bytes against 247; 1.33 us of the servers against 1.56 |
| A run's time limit allows for its wait | [Below](#runs-that-stayed-short) |
| [The first pages of a Parquet file come first](start-and-end.md) | From the submission to the first commit: 1.1 s, where it was about 5 |
| [Idle workers share the last parts](deep-night-time.md) | From 90% of the workers' last commits to all: 0.4 and 0.7 s, where it was 2 to 3.4 |

- **Longer runs lost on small fleets** (`train --model dcn`, three alternating runs). Two workers took 42 to 53 s for 4M rows instead of 36 to 38, with a log-loss of 0.426 to 0.430 instead of 0.424;
  one worker, three and seven were within the noise. A run that is 3/8 of the limit leaves room for only one more. So up to 12 workers still have two runs each.
- **Not kept: a pull that need not include its worker's latest commit.** Such a pull waits 20 to 40 ms longer for the slowest apply. But with longer runs only a tenth of the pulls follow a commit so closely,
  so the probe could gain 1% to 2.5% of a round, and partly by reading older rows.
- **Not resolved: reading from the other zone sooner,** at 1.5 times the latency instead of 3, and other run lengths. On half of the fleet, equal jobs of 12 s had 7.8 to 10M examples/s, as the next section explains.

## The tail is a server without its processors

On that half fleet, 0.5.0 had 6.5M examples/s, and the new code 7.8 to 10.3 in seven jobs. Three or four of the 12 servers lost 25% to 65% of their time to other tenants, for tens of seconds.
A stage took 138 ms on average while one lost 60%, and 44 ms while the worst lost 29%. The coordinator measured their speeds within 3 s, but in a longer job its later estimates came 18 to 55 s apart, and by then another server was often the slow one.

## Against 0.5.0

A quarter of the fleet and 750M generated rows, without revocations, in this order. The export is local.

| Processor, generator | Code | Start to exit, s | Steady M examples/s | Held-out log-loss |
|---|---|---|---|---|
| Zen 4, `higher_order`, seed 1 | New | 137 | 5.7 | 0.38468 |
| | 0.5.0 | 193 | 4.0 | 0.38456 |
| Seed 2 | New | 150 | 5.3 | 0.38175 |
| | New, with short runs | 156 | 5.2 | 0.38170 |
| | 0.5.0 | 209 | 3.7 | 0.38157 |
| Seed 1 | New, with short runs | 150 | 5.2 | 0.38466 |
| Seed 2 | New, with `bfloat16` | Stopped at 201 | 3.6 | |
| The night's | New | Stopped at 161 | 4.4 | |
| | 0.5.0 | 228 | 3.6 | 0.11481 |
| Zen 3, the night's | New, with the final run lengths | 213 | 3.8 | 0.11479 |
| | 0.5.0 | 227 | 3.5 | 0.11479 |

**The new log-loss is 0.03% and 0.05% higher with higher-order terms,** at the edge of the allowed 0.05%; 0.03% of it remains with short runs. The job that would have separated the 8-bit forward pass from 0.6.0's other changes
was stopped by a timeout that I had set too short, like the next one, in which two servers lost half of their time. The forward pass has had finer scales since, which no fleet with VNNI has run.

## The whole night

At `f3fee6d7`, on Zen 3, where neither the new gradient nor the servers' AVX-512 kernel applies. 0.5.0's `dcn_speed` took 41 us (31-102). The limit is 3 billion rows over the mean rate of the 200 machines, the five throttled ones at 30%, times the mean of the live workers.

| Night | Start to exit, s | Live workers | Limit, s | Ratio | Log-loss; 0.5.0's is 0.11495 to 0.11496 |
|---|---|---|---|---|---|
| Cold | 283 | 173 | 183 | **1.55** | 0.11496 |
| The active coordinator's zone is destroyed after 65 s | **344** | 128 | 247 | 1.39 | 0.11496 |

**The cold night misses the ratio of 1.5, and the other misses the 300 s,** of which these workers' gradients alone take 247. In the cold night my script started the workers 9 to 13 s after the submitter, which cost about 5 s.

| Phase of the cold night | Half, s | 90% | The last | Until the 90% | Why the last were last |
|---|---|---|---|---|---|
| Start: a worker's first commit | 14.3 | 16.8 | 37.2 | Waiting for the planning, 5.6 s, and for their own late start. The other night: 8.6, 9.5 and 12.7 s. | The last is a throttled worker |
| Training: its last commit | 247.6 | 249.2 | 249.9 | Workers: a run computing 87% of the time, pulling 5%, staging 3%, without a run or revoked 6%. CPU: spotps 80%, tunnel and kernel 6%, stolen 1%, idle 12%. Servers: 42%, 24%, 2%, 32%; 153 MB/s. | No tail |
| Export: a server's last shard | 274.7 | 278.8 | 280.3 | Servers 92% idle, waiting for the store, whose machines moved 132 MB/s each and were 51% idle | They wrote backups of other servers' uploads, which started after 24 s |

| One run, ms | Pull | Compute, with the wait for the worker's other run | Stage | Commit | All |
|---|---|---|---|---|---|
| p50 | 27 | 258 | 40 | 22 | 372 |
| p99 | 179 | 732 | 408 | 52 | 1,018 |

- The slowest reassignments took 5.2 and 4.0 s. The zone's loss stopped commits for 1.4 s, and every shard had two replicas again after 27 s.
- One server, which lost a quarter of its time to other tenants, was evicted as too slow three times in the cold night. Shards were under-replicated for 17 s in all. The other night evicted none.

### Runs that stayed short

That night's runs had 14,500 rows, and an example still cost 262 bytes. A run may compute for 250 ms, and its measured time includes the wait for the worker's other run. So on slow machines the limit shortened the runs,
more of them fitted in flight, and each waited longer. The limit now allows for that wait.
In the last pair of jobs above, on Zen 3, an example then cost 217 bytes against 0.5.0's 286, and the workers 42 us against 45; the rate was 7% higher. The whole night has not run with this change.

## The integer jobs

At `7ed2c09b`, on Zen 3: 24 servers, and 792 workers on 24 machines, revoked at 3.6 times their number each hour. Two jobs of about 2,500 units/s had 384,000 units. Each was applied once, and both models are exact by independent checksums.
The slowest reassignment took 5.4 s.

| Fault | 0.5.0 | Now |
|---|---|---|
| All disks write 25 MiB/s, for 30 s | 20 evictions; down to 29 units/s | No eviction; 400 to 800 units/s |
| One zone's disks write 15 MiB/s | Evicted, taken back and evicted again | Evicted once, within 2 s |
| One zone's links have 200 Mbit/s, for 30 s | 25 evictions; 260 units/s | **430 units/s, and the zone stayed.** One of its servers was evicted. [Still open.](bugs/slow-zone-is-missed-after-other-faults.md) |
| Power loss of all servers and coordinators, twice | Six evictions; no commits for 16 and 14 s | No eviction; 11 and 10 s, of which about 5 were without power |

Without a fault, one server lost a quarter of its replicas as slower than the others.

## Small jobs

`train` at `794ca266` alternated three times with 0.5.0 on an idle machine; seconds from start to exit.

| Job | 0.5.0 | Now |
|---|---|---|
| `dcn`, 2M rows, two workers on 8 cores | 21.1 (20.2-22.1) | 20.5 (20.4-20.8) |
| `dcn`, 5M rows, seven workers on 32 cores | 26.1 (25.7-26.4) | 25.7 (25.4-25.9) |
| `lr`, 20M rows of text, 16 cores | 2.29 (2.17-2.33) | **2.57 (2.54-2.63)** |
| `fm`, the same | 11.2 (10.8-11.3) | **11.6 (11.4-11.9)** |

The small `dcn` jobs gain nothing; I did not record whether that processor has VNNI. On another machine `lr` took 2.0 s with both versions, of which the cluster's start had 0.09 s more now.
The rest of the first machine's 0.3 s is unexplained.

## What stands in the way

- **The export,** 26 to 31 s, which [this store's links limit](start-and-end.md). With the 5 s of planning and the 2 s of publication, that is 0.2 times the limit on Zen 3, and would be 0.4 on Zen 5.
  Overlapping it with the training needs another model format.
- **On Zen 3, the workers.** They are 88% busy, and have no instruction for the faster products.
- **On faster machines, the servers.** With the emulated gradient, a quarter of the fleet had 7.5M examples/s, or 100 s for the training, before any server was slow. With both ends that is about 1.6 times the limit of 86 s.
  No whole night has run on such machines.
