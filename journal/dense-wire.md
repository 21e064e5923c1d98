# Dense layers on the wire

## Problem

Every `dcn` run pulls all 0.72M dense weights and pushes their gradients to two replicas. In bfloat16 that is 4.3 MB, or 215 bytes for each example of a run of
20,000 rows, and 860 on one-core workers. The whole budget of an example is 400 network bytes, 250 disk bytes and 2.5 us of server CPU time; the dense layers' share is 80, 45 and 0.3.
So a weight has about 17 bits for one pull and two pushes.

Unless stated, figures are from one Xeon with AVX-512 and a load average of 130 to 180 on 32 cores, with synthetic data. Byte counts are exact; CPU times varied by a factor of 1.8.

## The format

64 consecutive values share a bfloat16 scale, and each has a code of 2 to 8 bits. Pushes round at random without bias, so no worker keeps an error for a later unit. Zero stays zero,
which frozen parameters need. A request names its bit count, so a job of 0.4.0 keeps its formats and its results.

| Bits | Mean squared error of a push, over the variance of Gaussian values | us for 0.72M values: encode at random | Add to the sums |
|---|---|---|---|
| 8 | 0.00007 | 420 | 200 |
| 6 | 0.0012 | 990 | 560 |
| 5 | 0.0051 | 1,470 | 940 |
| 4 | 0.023 | 560 | 320 |
| 2 | 1.09 | 1,070 | 440 |

These are the best of 40 calls; copying the float32 values took 240 us. Counts other than 8 and 4 need narrow bit planes, which vectorize badly, and no default uses them.

| For each example, with runs of 20,000 rows | Network bytes | Disk bytes | Method |
|---|---|---|---|
| bfloat16 | 215 | 144 | Calculated |
| 8-bit pulls and pushes | 115 | 77 | Calculated |
| **8-bit pulls, 4-bit pushes** | **80** | **41** | `benchmarks.deep_traffic --rows 1.5e6`, as the difference of its two parts |

In one run of 8M rows and 500 rounds, this format and the embeddings' together cost 0.3% of log-loss, which is within the spread between runs.

**Server CPU time.** The same difference was 0.8 us, but its two parts ran under different loads. In a profile of that job, whose windows have 50,000 rows, the step took 0.17 us, adding
gradients 0.11 us and encoding pulls 0.01 us. A row is encoded once in a window, and later pulls copy it. Adding is bound by cache misses on the sums: it took 1.1 ms for each replica, against 0.32 ms in a loop.
A job of 3 billion rows has windows 15 times as long, which leaves about 0.13 us, and the sockets, TLS and disk for 80 bytes. That is an estimate.

## What was not built

- **No reply for a version that the worker holds.** A worker pulls once in a round, and a round has one to four windows, so it never holds the current version.
- **Differences from the held version.** By calculation, a round moves a weight by about 7% of its layer's deviation, and an 8-bit step is 2%. Exact differences of the codes, which cannot drift, would take 4.5 to 5 bits.
  That saves a fifth of the dense bytes and 4% of a four-core worker's total, for replies of variable size, a history on each replica, and an encoding for each pair of versions. Sending only the low
  bits of each code would need no history, but 5 to 6 bits, because it must cover the largest change. For one-core workers, whose dense layers take 320 bytes for each example, this is the next step.

## Spreading the rows

Hashing a few dozen rows onto shards is uneven. Other keys would change stored models, and smaller rows would change Muon's blocks. So the first shard map is permuted instead: each dense key in turn
puts its shard on the servers with the fewest earlier keys. Every server keeps its numbers of replicas and its partners' zones.

| Row replicas on the busiest of 24 servers, with 144 shards | 12 rows | 24 | 36 | 44 | 60 |
|---|---|---|---|---|---|
| Mean | 1 | 2 | 3 | 3.7 | 5 |
| Hashed: `dcn`; `spotps.torch.Dense` | 4; 3 | 5; 5 | 6; 6 | 7; 9 | 10; 10 |
| Permuted | 1; 1 | 2; 3 | 4; 4 | 5; 5 | 7; 6 |

The rest comes from two keys in one shard, which the coordinator cannot foresee without the number of rows. Replacements and rebalancing ignore dense rows, so a lost server's rows land at random.

## Exact checks

Muon's result cannot be predicted, so the checks used to see only that a window had closed. The optimizer `windowed-add` shares everything but the arithmetic of the step, and adds the window's sum to the values
and to the momentum. A group of integers whose largest magnitude is the largest code has the scale 1, so it passes through quantization unchanged.

- The simulation compares every quantized read, and the final rows with their state, with the winning attempts.
- `tools/check-history` pushes with 2 to 8 bits, and compares quantized reads with its own rounding of each prefix of the log.
- `--model integer --dense-rows N` does the same for the final model on any fleet.

The simulation found one bug before it landed: a queued snapshot was destroyed while a step had detached its table.

## PyTorch

A custom job's unit had 515 rows on any fleet, and each moved all dense layers in float32 through index arrays. Now a worker takes runs of up to 262,144 features, layers and
embeddings travel in 8 bits, and the packing copies contiguous segments.

The defaults for unknown models are more careful than `dcn`'s. Pushes have 8 bits. Vectors, buffers, frozen parameters and `adam` tables travel exactly, because one scale would hide their small values. Only a program that has
imported `spotps.torch` takes runs by default: another may derive work from its partition, and would silently skip the rest of a run.

The `dcn` network in PyTorch 2.13 with bfloat16 on AMX, for 100 epochs of 1M text rows; three workers and the whole cluster shared three cores. Each row has three consecutive intervals:

| | Rows in a push | Network bytes for each example | Thousand examples per CPU-second of all processes | Hogwild on parsed input, batch 1,024 |
|---|---|---|---|---|
| Before, in float32 | 515 | 21,100 | 6.4, 6.6, 6.9 | 9.0, 9.1, 9.3 |
| Runs and 8 bits | 3,300 to 5,100 | 1,000 to 1,300 | 16.9, 11.6, 12.0 | 24.2, 18.2, 17.9, just afterwards |
| That, keeping freed memory | 3,000 to 5,000 | 1,000 to 1,400 | 15.2, 15.2, 20.5 | 16.7, 21.5, 20.8, at the same time |

The last row has 71% to 99% of Hogwild's rate, and 86% on average, but Hogwild's own rate varied from 17 to 31 thousand within 20 minutes. **So the target of 80% needs a quiet machine to confirm it.**
In a worker's profile, spotps's native module took 7%, and page faults about 3% until the heap kept a run's activations. oneDNN took 9% to compile kernels for each new number of rows, which runs vary.
The coordinators and servers took 8 to 14 us for each example, of which much is a fixed cost of this small fleet.

A linear layer on embeddings, with 600,000 rows and one worker, had a held-out log-loss of 0.5193 with short runs and 8-bit embeddings, and 0.5190 without (one run each). No large custom job was compared.
