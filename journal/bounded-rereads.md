# Bounded rereads: seekable copies instead of standby decoders

## Problem

Any worker can run any unit only if it can reach the unit's rows soon. A compressed file decodes only from its start, so release 0.4.0 replicated decoder state:
seek points for gzip, a second worker that kept a copy of each, a second decoder for a zstd frame, paced downloads so that this decoder kept up, and
short runs so that paced reads met their deadlines. Each fixed the one before, and four bugs stayed open.

## Decision

One rule, in `list_files_to_copy`: a file is streamed only if decoding it again is cheap. The submitter converts any other to the binary format before the job starts.

- **The limit is 256 MiB and 2^27 features,** about a large Parquet row group. A lower one would send 2,400 files of 100 MB through the submitter.
- **A streamed file is at most 1/64 of the input.** No size is cheap on every link, but a share of the job is. This part converts at most 16 GiB.
- **Shuffled files are always converted,** since a unit has rows of up to 256 of them.
- **Files of up to 4 MiB never are.**

**The copy is no part of the unit-to-row mapping.** Positions are still spread over the compressed file, as in 0.3.0 and 0.4.0, and a reader looks the resulting rows up in the copy.
So the jobs of those releases get copies when they are resumed, and any error of a copy, even within a range, continues in the stream.

Replacing the file in the manifest, as for local ones, was rejected before it was built. `submit --output out` on a machine that shares no file system with the workers
is the documented command, and every such job would have paused. The price is that a file remains one split.

## Measurements

One remote file of 8M generated Criteo rows: 1,041 MB of gzip or 786 MB of zstd, over loopback HTTP. An integer job loses its only worker at 55%, and a new one starts.
Single runs, on three cores of a machine with a load of 75 to 126. The milder variant keeps gzip's seek points in time order and copies the rest; its
first row was measured with the earlier code, which has no standby with one worker.

| Input | Design | Seconds until the job runs | Storage | Seconds from the loss to ten commits |
|---|---|---|---|---|
| gzip, time order | Seek points: the earlier code, and the milder variant | 0.6 | 0 | 1.4 |
| | **Copy** | 14.9 | 802 MB | 1.2 |
| | Copy that the worker cannot read | 14.4 | 802 MB | 4.9 |
| zstd, time order | The earlier code | 1.1 | 0 | 4.7 |
| | **Copy,** also in the milder variant | 13.9 | 802 MB | 0.8 |
| zstd, shuffled | The earlier code | 0.8 | 0 | 7.0 |
| | **Copy,** also in the milder variant | 14.3 | 802 MB | 3.0 |

The times of 4.7 and 4.9 s grow with the file. The conversion took 2.4 to 3 us of CPU time for each row, so 4 billion rows would take about 12 minutes on 16 cores. In a profile of
`convert`, the blocks' dictionaries took 36%, zstd 25% and inflation 12%.

**The milder variant is better for gzip in time order by start-up time and storage,** equal by reassignment time, and needs no shared `--output`. It was not chosen:

- Its seek points live in the reader and the active coordinator, which one zone's loss can take together. Surviving that needs the second worker again.
- It needed the pacing and the short runs on a slow link.
- It keeps two mechanisms for one promise, of which one saves ISA-L's private state.

Its code is that of the parent of the commit "Convert long remote compressed files, and delete the standby decoders".

`split_ablations` and `scheduling_ablations` print the same as before; they have no compressed input.

## What is worse

- A long file whose copy a worker cannot read can be [decoded from its start](bugs/remote-gzip-reread-from-start.md).
- Nothing was paced, so a slow link delayed a streamed file, or a copy in a bucket, as it did plain text. [That is now fixed for all formats](slow-links.md).

## Without a readable copy

`submit --output DIRECTORY` on a machine that shares no file system with the workers is the documented command, and it had lost the 10 s for gzip.

| Option | Verdict |
|---|---|
| The submitter serves its copies | Not built. Workers would need a route to it, and it a port with TLS. |
| Copies beside the input, or on the servers | Not built. The first writes to the user's data, and the second is a file service. |
| No conversion if `--output` is on a local disk | Not built. That disk may be exported, and it saves only the start-up time. |
| One seek point for each stream, relayed as Parquet's hints are (chosen) | About 250 lines of 0.4.0's decoder state, without its index, standbys, pacing or short runs. `test_lost_reader_of_a_long_object_is_replaced_in_time` passes again for gzip. |

It covers gzip, multiline CSV and zstd files of many frames, in time order. A reader of a copy records no points.

## Found on the way

- The converter marked the end of its stream with `kAborted`, which is also the error of a cancelled read. With cancellation, an interrupt would have completed a truncated copy. It now has a flag.
- Three tests of slow links failed because their jobs now ended before the fault. They got a compute time, and [then rows whose copies are as large as the files](loosened-tests.md#server-health-the-spare-and-seekable-copies).

## Parquet under the deep model

Does the night of `dcn` download and decode each of its 2,400 row groups once? Its window holds only 1.9 of them for each of 200 workers, so splits are cut into parts, most of all near the end.

| Method | Downloaded | Decoded |
|---|---|---|
| `split_ablations dcn`: the whole night, where any part counts as its whole row group; six runs | 1.54 to 1.60 times | |
| 8 workers with emulated compute, 96 files of 1.25M rows, runs of 8,000 rows; one run | 1.03 | 1.02 |
| `dcn`, 3 workers, 36 files of 156,000 rows; one run on three loaded cores | 1.89 | 1.33 |

Only a prepared run is granted. In the last job, a grant preceded its pull by 0.6 ms (p99 11 ms), and input took 4% of the workers' time. The excess is about 30 bytes for each row, beside
470 for parameters, so the parts stay. In that job's log, most of it came from whole splits that were assigned, prepared and then halved.
