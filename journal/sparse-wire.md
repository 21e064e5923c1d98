# Embedding rows on the wire and in servers

## Problem

An example of a `dcn` job with 3 billion rows may cost the servers 400 network bytes, 250 disk bytes and 2.5 us. The dense layers leave the
embeddings about 320, 200 and 2.0. They took 651, 471 and 2.2 with three servers, and 3.6 us with 24.

`benchmarks/deep_traffic` measures this, with two replicas, fdatasync, TLS and synthetic rows. A push of 20,000 rows has 5.9 distinct keys for each
example, of which 0.16 are new. Its tables are a hundred times smaller than the real job's, so it understates the cache and TLB misses.
"Loaded" means four cores of a Xeon whose load average was 40 to 240 on 32 cores; CPU times there vary by 15%. "Idle" means 32 EPYC cores, which all processes share.

## Bytes

| Bytes for each key | Keys | Pull | Two pushes | Network | Disk | Measured for each example |
|---|---|---|---|---|---|---|
| bfloat16, keys sent three times | 3 x 3.9 | 32 | 64 | 108 | 72 | 651; 471 |
| The pulled replica gets no keys | 2 x 3.9 | 32 | 64 | 104 | 72 | |
| And 8 bits, with a scale for each row | 2 x 3.9 | 18 | 36 | 62 | 44 | |
| **And pushes of 4 bits** | 2 x 3.9 | 18 | 20 | 46 | 28 | 276; 165 |

So 8 bits miss both budgets. The generator's keys have 38 bits; hashed 48-bit keys would add about 15 bytes to both measured figures.

- **Pushes can be coarser than pulls.** With 4 bits a step is about 0.3 standard deviations of a row, and stochastic rounding adds 1.4% to the variance of a
  gradient that is mostly noise, by calculation. A pulled value would have the same error in every unit.
- **Keys were omitted only after a pull of one table,** so never in `dcn` or PyTorch jobs. A stage now lists the blocks that lack their keys. The server
  restores them before it writes its log, so the stored format is unchanged. Half of the simulation's workers push that way.
- **One bit for an absent row was not built.** We had expected much of it, because most distinct keys of a run are rare. But only 3% of the pulled keys
  are absent, so it would save 3 of 276 bytes, and the size of a reply would no longer be known when it is requested.

## Memory

A row of dimension 16 takes 36 bytes, and 57.9 to 59.5 with its index entry in tables of 2M to 6M rows (`build/server_stages`). That is 7.2 to 7.4 bytes for
each parameter over both replicas. Per-value accumulators of 8 bits would make it 8.9.

`dcn` first stored bfloat16. But rounding a step below the format's precision adds a variance of about the step times that precision, which exceeds the step's
own once AdaGrad's steps are short. No small job shows that. A NumPy model of 600 values, with a quadratic loss, noisy gradients and steps of 0.1 / sqrt(t), does:

| Squared error, relative to float32, after | 1,500 steps | 15,000 | 150,000, as for a frequent key of the real job |
|---|---|---|---|
| bfloat16 | 1.02 | 1.13 | 2.29 |
| **float16** | 1.00 | 1.00 | 1.04 |

## CPU time

Rows are converted in batches around the unchanged float32 kernels, so the formats work with every optimizer. Each change by itself, loaded:

| ns for a row of 16 values | Before | After |
|---|---|---|
| Quantizing to 4 bits: one call for each row; AVX2 batches | 70-90 | 15 |
| The same to 8 bits, rounded to nearest | 76 | 10 |
| Decoding 4 bits | 45 | 2 |
| Narrowing to float16: GCC's vectors; F16C and one multiplication for the random bits | 21 | 12 |
| Widening from float16 | 9 | 5 |
| Waiting for rows: prefetches into L1; into L2 | 21 | 17 |

GCC's own code for a constant row size took 26 to 35 ns to quantize and 17 to decode, so these kernels use intrinsics. Tests compare them with the portable code bit for bit.

**Roofline.** A key is visited three times, and a visit misses about three cache lines, in the index and in the row. At 15 ns for each, that is 0.8 us for
an example. Three servers take 1.3 to 1.4 us. Lookups are about half of the table's time; a fused kernel could save at most half of the rest.

## Fan-out

Server CPU time for each example should grow by at most 30% from 24 to 96 servers. **That is missed: it grows by about 35%.**
Three runs of `--parts replay --rows 4e7 --workers 48` each, idle, at 6M to 9M examples/s:

| Server us for each example | 24 servers | 96 servers |
|---|---|---|
| Before F16C and the prefetches into L2, on a host with more CPU steal | 2.26, 2.29, 2.21 | 3.62, 3.78, 3.09 |
| **After** | | 2.65, 2.65, 2.73 |
| With waiting writes, which stages of 24 servers are too large for | 1.80, 2.08, 1.97 | 2.72, 2.78, 2.66 |

With 24 servers, which wrote 1.5 GB/s to one disk, commits stopped for up to 0.6 s; we did not find the cause.

- An idle server takes 7 ms of each second. At 20 pushes a second, which is what four cores of real workers reach, that looks like 0.35 ms for each push.
  So the part `replay` of the benchmark has workers that only pull and push recorded keys.
- At 1,100 small pushes a second, a push costs each server about 0.2 ms besides its keys, loaded. The profile is flat: 45 us for the log's two system calls, 40 for
  sockets, 25 for the heap, and about 20 each for TLS records and for context switches.
- **Waiting writes lost** (`88fafbd8`). A write of the log below 128 KiB waited up to 10 ms for others. With three loaded servers that got 600 stages of 40 KB a second,
  a push took 1.65 and 1.89 ms instead of 2.01 and 2.04. But the table shows no gain, perhaps because a shared disk already groups the writes. Separate machines are untested.

The whole model on 24 servers takes [3.6 us](../docs/benchmarks.md#a-deep-jobs-servers), because its real workers push only 20 times a second on one machine. That includes about 0.4 us
of idle servers, the shorter rounds of the job's start, and cold caches. Only a fleet can show the total at 500 pushes a second.

## Against ps-lite

Dimension 16, loaded, two servers, three alternating rounds. ps-lite is tuned as in [peers.md](peers.md), has float32 AdaGrad, and neither replicates nor syncs.
A third of the pushed keys are new, and more in the runs of 640 units.

| `pull_push --dimension 16` | M keys/s | Median, relative to ps-lite |
|---|---|---|
| ps-lite, 1,280 units | 5.8, 7.3, 6.4 | 1 |
| Exact, 640 units | 3.6, 3.5, 4.0 | 0.57 |
| `--wire int8`, 640 units | 4.5, 5.1, 4.7 | 0.73 |
| `--wire int4 --narrow-rows`, 1,280 units | 5.0, 6.0, 6.2 | 0.93 |
| The same from Python | 5.9, 5.1, 5.8 | 0.91 |

**The goal of parity is missed.** Every key is inserted and updated twice, and the exact format writes 144 bytes for it to the disk.
On 16 idle cores, `--wire int4 --narrow-rows --units 2880` gives 36.0, 34.6 and 34.6M keys/s, where the exact format with 1,440 units gave 13.2 to 16.2M on another
host; ps-lite ran on neither. Nothing here changes dimension 1, which [stays slower](pull-push.md) than in 0.2.0.
