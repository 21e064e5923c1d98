# Reading whole splits

A grant used to stand for a read. With Parquet or remote input that needed partition affinity, a second
layout and two caches, and a fleet still fetched 5 times its input. [splits.md](splits.md) has the
coordinator's side. Figures below are from one shared machine at a load of 1 to 4 times its 32 cores, so
times are rough; byte counts are not affected.

## Positions without footers

A file has any number of positions, and its reader spreads the file's rows or bytes over them. An
estimate thus affects only the evenness of units, and the same formulas read the manifests of 0.2.0. The
ends of a Parquet file's segments snap to its row groups when it is opened.

A streamed object's row count is unknown until its end:

| Option | Verdict |
|---|---|
| A row's position is the compressed offset at which it appears | Not built. ISA-L holds back symbols depending on its tables, so two builds could disagree and lose a row. |
| Count first, then read | Kept up to 4 MiB, where the rows stay in memory. It would fetch a large object twice. |
| The size in the gzip trailer or zstd header | Not built. It is wrong for concatenated members and absent from streams. |
| Estimate from the first MiB; the last position takes the excess | Not built. 2% of 10 GB is too much for one unit. |
| The same, with a hyperbolic last twentieth | Chosen. An excess of 10% makes units 16 times as dense, and a run then ends early. |

Ending a run early also fixed the pause on a burst of long rows.

## Shuffling

One cursor for each distant range would take 60 MB for each Parquet row group. So a shuffled split is
scanned once in ascending order, and its blocks of 16 rows are distributed to units in memory. A stripe of
0.6 segments bounds the bytes at 2.7 times. With few stripes, a split of input that is sorted by label has
the wrong click rate, so such input gets 256 stripes at any cost. Padding at the input's end at first
doubled that error; each stripe is now padded by itself.

Validation log-loss on 786,000 real Criteo rows, one run each:

| Input | Local text | Remote text | One remote zstd object | Parquet |
|---|---|---|---|---|
| In time order | 0.47209 | 0.47209 | 0.47196 | 0.47202 |
| Sorted by a category | 0.47205 | 0.47205 | 0.47176 | 0.47183 |
| Sorted by label | 0.47189 | 0.47189 | 0.47192 | 0.47166 |

Shuffled, these inputs are one split. For several, only each split's click rate is tested.

## Steps

The first version is `a90795d`.

| Change | Before | After |
|---|---|---|
| Parquet: keys by batch, whole dictionaries at once, a tight transposition; ns per row | 690 (0.2.0's figure) | 370-470 |
| Steps of 1,000 rows, not 256 | 370-470 | 340-355 |
| Opening a split is a task of its own. With two tasks for each thread, both splits were decoded at once. Peak memory of a one-thread worker, together with the next change: | 1.4 GB | 0.7 GB |
| One untrimmed heap in huge pages, Arrow's buffers included; kernel share of a worker's time in input threads | 5.4% | 2.3% |
| The first 2 MiB of every column before the rest: the first run with a budget of 256 MiB | 8.8 s | 1.0 s |
| Requests in the order of their splits, with bounded bytes in flight: the first run of 2,000 gzip objects | over 1 s | 0.3 s |
| Sampling the starts of 8 row groups, with fewer readers: bytes and peak memory for 2,400 files | 330 MB, 1.3 GB | 265 MB, 0.75 GB |
| Listing 2,400 HTTP URLs once, in parallel | 22 s | 2.9 s |

Of the remaining Parquet time, zstd takes a quarter, Arrow's decoders a fifth and dictionary lookups a
seventh.

Two wrong guesses: a reader that retried 503 for 3 s looked hung, until transfer events counted as
progress. And 1% of sporadic 503s kept halving the limit on requests, until it took two within 16.

## Custom jobs

A custom job had one clock for each step of its dense optimizer, so its window held 280 of 97,000 units:
too few for 64 parts of splits. A wider staleness bound would have made the steps irregular, and keeping
readers open would have every worker read every row group. With long splits such a job now has 25 clocks,
and a window also closes by the number of commits. It still closes with every clock, which P1 needs.

64 Python workers that sleep 200 us per row, on 4 row groups, without the limit in flight: 313,000 rows/s
of a possible 320,000. In 0.2.0 they reached 157,000 to 195,000.

Preparing ahead exposed a delay. The next unit was granted when a commit was accepted, and now pulled
before that commit was durable:

| Log-loss | 0.2.0 | Prepared | Counting such commits in flight | Staleness 0 |
|---|---|---|---|---|
| Logistic regression in Python, one unit in flight | 0.5027 | 0.5043 | 0.4953 | 0.4953 |
| DeepFM on the Criteo rows as Parquet, 4 workers | 0.4697-0.4699 | 0.4708-0.4710 | 0.4701 | |

That took DeepFM from 16 to 22 s, so it applies only to limits of up to 16 units.

## Open

- A shuffled split's first run waits for the whole scan, which first touches 1 GB.
- On the fleet, planning takes 6.8 s: about 1 s of listing, 3 s for the sample at 140 MB/s, mostly in page
  faults, and 2.3 s for the search.
- A custom job on a small fleet now has units of 512 rows, where `--workers` gave larger ones. The cost is
  not measured.
