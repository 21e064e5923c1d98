# Input with slow seeks

[splits-input.md](splits-input.md) replaced this design, which `45bbe1d` still has.

A shuffled unit read 256 blocks, each a serial request or a Parquet page of every column. Shuffled
Parquet took 99 s for 2M rows, and compressed objects passed through the submitter.

## Design

- One cache of range requests per process. A reader that waits three times the mean latency sends the
  request again.
- A worker gathers the ranges of a partition's next clocks and decodes them in one ascending pass. Each
  format's reader already handles adjacent ranges well, so none needs a cache of its own.
- The layout makes those ranges adjacent. Shuffling interleaves rotated strata. Time order stripes
  windows of clocks by partition, and halves the last windows so that the newest rows stay last.
- The scheduler keeps partitions with their workers. Runs of units go to any worker, so these jobs have none.
- A compressed object has one position per compressed byte, and its rows are spread evenly over them.
  Planning thus needs no row count, but a reader decodes the whole object, hence the size limit.

## Steps

Four workers on a loaded, shared machine, synthetic rows, one run each, so times are rough.

| Change | Before | After |
|---|---|---|
| Read-ahead, strata and affinity: 2M rows of local Parquet, shuffled | 99 s | 13-27 s |
| A partition moves only after 5 s of slowness, and not with a backup; read-ahead grows 6-fold, not 3-fold. Waiting for a read had looked like a slow worker. | 13-27 s | 8-12 s |
| Fetching all announced pages of a row group together: 1.5M remote rows, shuffled | 49 s | over 60 s |
| Merging those ranges before limiting their total, which had counted each dictionary 170 times | over 60 s | 14 s |
| Exempting unread prefetches from LRU eviction, and 20 MiB of them per reader for 32: 4M remote rows sorted by label | 12-18 s | 6-11 s |
| ISA-L for zlib, inflating Criteo text on one core | 193 MB/s | 575 MB/s |
| Giving a worker adjacent partitions: bytes fetched over bytes stored, 12 row groups of 86 MB. Not kept. | 2.17 | 2.16 |

`benchmarks/remote_input`, 4M rows, seconds from start to exit in three alternating runs:

| | Local text | Slow store |
|---|---|---|
| One text object | 3.5, 3.4, 3.5 | 6.6, 6.8, 6.1 |
| 2,000 gzip objects | 4.2, 1.6, 1.5 | 9.1, 7.0, 9.1 |
| Sorted by label | 2.5, 2.5, 2.8 | 6.1, 7.2, 11.3 |

Validation log-loss:

| Input | Order of local text | New order |
|---|---|---|
| 786k real Criteo rows, sorted by label | 0.47180 | 0.47185 |
| The same with a tenth of the clicks | 0.13036 | 0.13038 |
| Sorted by a category, shuffled | 0.47217 | 0.47177 |
| In time order, 8 partitions | 0.47233 | 0.47227 |
| 4M synthetic rows that drift after 70% | 0.47539 | 0.47473 |

## Open

- Of the 2.2 times on 12 row groups, the samples for planning and the quality gate are 0.6 and the
  workers 1.6. One row group is fetched 2.8 times in time order and 5.1 times shuffled.
- A reader prefetches Parquet within one row group and binary input within one file, so shuffling
  many of them costs serial round trips for each.
