# Slow links: bound every step in time, not in bytes

## Problem

Three workers share 4 or 6 MB/s to the store. After [0.4.0's standbys, pacing and short runs were deleted](bounded-rereads.md), the first commit took 32 to 49 s, and
later ones [waited 13 to 35 s](bugs/takeover-slow-beside-later-files.md). A log of the requests and of each worker's runs showed four sizes that suit only a fast link:

| Size | Time on 6 MB/s |
|---|---|
| Each worker had 64 MiB in flight, in requests of 8 MiB that end together | 33 s for three workers |
| A run had about 20 MB | 3 s alone, 10 s with a third of the link |
| Seek points were 64 MiB of text apart | 5 s alone, 16 s with a third |
| One zstd frame had no seek point | 14 to 16 s alone, in three of the tests |

## Decision

1. **`TransferWindow`** limits a process's bytes in flight to what arrives in 1 s and one latency, for every format. The pool cuts a range into parts to match, and starts
   first those for which a reader waits, so an older split does not starve a takeover. A fast link reaches the former limit in two or three round trips.
2. **A run of remote input ends after 2 s of reading.**
3. **A stream also records a seek point after 1 s of reading.**
4. **A zstd frame has seek points,** in a file whose seekable copy is unusable.
5. **A reader that its link has limited for 3.3 s is late,** if it has one read and no read of the job has finished. That starts the existing probe with a second reader.

Rules 1 to 4 alone passed all ten failing tests, but a worker with a slow link of its own then read a whole file beside two idle ones. It had been replaced only because its requests ended late and together.

| Variant | Longest wait for a commit, in ten tests | MB until 80% of five single files | MB on the slow worker's own link, of 82 |
|---|---|---|---|
| Before | 13 to 35 s, or no commit in 10 s | Stopped at the first miss | Under 57 |
| Rules 1 to 4 | 1.6 to 4.8 s | 680 | 83 and 83 |
| Also late if its wait for input exceeds its CPU time | 1.5 to 4.6 s | 678 | 83 and 83: decoding overlaps the download |
| **Rules 1 to 5** | 1.9 to 5.9 s | 822 | 12 and 36 |

Each test ran once in each variant, thirteen at a time on four cores of a loaded machine. So rule 5's probes cost a fifth more bytes where all workers share the link.
Rules 1 to 4 were not measured separately; each removes one row of the first table.

## Seek points inside a zstd frame

libzstd cannot export its state, which was the reason for 0.4.0's standbys. But the state is only the window, four entropy tables and three repeated offsets, and a
synthetic frame prefix recreates it through the public interface:

1. Zeros fill the window.
2. The latest compressed blocks are decoded again. Their output is meaningless, but they leave their tables and offsets.
3. Raw blocks, which change neither, put the true window behind them.

A block may inherit tables or offsets, so the reader verifies a point before it reports it. The library refuses an inherited table. For the offsets, the blocks are decoded from two
different initial states, and a probe block copies from each offset: equal bytes show that none is inherited. The reader carries the frame's checksum on, so a corrupt file is still detected.

A point has the compressed window and usually one block. Only files that need a copy and lack one get such points, because all pass through the coordinator, which now keeps
only those that an uncommitted unit can use. A frame gets none if its window exceeds 8 MiB or a point 3 MiB.

| Rejected | Reason |
|---|---|
| A copy of libzstd's context | It has pointers into the library. |
| Our own decoder of sequences, to follow the offsets | More code, and a second decoding of every block. |
| Delivering a request's bytes as they arrive | The first run would still get one of 24 shares of the link. |
| Pausing the sockets of later requests | Socket buffers hold megabytes, and a store that limits each connection needs them all. |
| Giving an idle worker the second half of a slow read | The scheduler does not know whether that worker can read the copy. |

## Cost

`remote_input`'s job on 2M rows, with 4 workers on four cores of a loaded machine, in alternating runs. Seconds from start to exit, and requests:

| Input | Before | After | Requests before, after |
|---|---|---|---|
| Text, time order | 4.3, 4.4, 4.6 | 4.9, 5.0, 5.1 | 390, 435 |
| The same, repeated | 3.6 to 4.6 in six runs | 3.1 to 4.5; 3.2 to 4.2 with a window that starts at its maximum | |
| gzip, time order | 5.7, 6.1, 6.2 | 5.7, 5.7, 6.0 | 1,200, 1,200 |
| Parquet, time order | 4.2, 4.7, 5.2 | 4.6, 5.1, 5.5 | 41, 97 |
| Parquet, shuffled | 5.0, 5.6, 7.4 | 4.6, 4.8, 5.6 | 40, 80 |

The times differ by less than the machine's noise. Each process sends 10 to 15 more requests while its window grows. `split_ablations` and `scheduling_ablations` print the same as before.
