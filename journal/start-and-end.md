# The start and the end of a large job

## Problem

[The deep night](deep-night.md) spent 8 s before its first commit and 21 to 39 s after its last, and a warm start 34 s before its first. Its log did not say on what.
Each step now logs a line with `step:`, and each exported shard its time in reading, encoding and storage.

Local figures are from 4 cores of a machine with a load average over 100, so byte and request counts are better evidence than times.

## The export was throttled by the validation

The first guesses were the servers' serial pipeline and the parts of 16 MiB. On [the next fleet](deep-night-time.md), a shard of 146 MB took 0.1 to 0.4 s to read, 0.05 s to encode and 39 s to store, and the median MinIO machine was 62% idle.
One moved 470 MB/s throughout: 20 GB, against 3 to 4 GB for each other one. It also served the validation file.

- A worker read its chunk without announcing the range, so it fetched the whole row group: 118 MB for a 31st of it. Six local workers fetched 707 MB.
- Slow chunks got a backup after 2 s, and further ones later, so all 177 idle workers could join in. That is up to 21 GB.
- Every stripe of the store includes that machine, so all 144 shards waited for its link. The earlier nights fit: validations of 5, 6 and 16 s went with exports of 21, 26 and 39 s.

| Change | Its own gain |
|---|---|
| With an S3 output, workers read the seekable copy instead of long row groups | 0 instead of 707 MB from the file server in that local job |
| The range is announced | Not measured alone. Without a page index a reader still needs all earlier pages, so this halves the mean. It remains the path with a local output. |
| A backup waits for twice the longest finished chunk; until one finishes, there is one backup in 2 s | By the rules, 30 s without a result cause 15 backups instead of one for each idle worker |
| A failed upload goes to another replica whose server has finished one | Not timed. On that fleet, one server's 875 MB went through the submitter, and had not arrived after 25 s. |

Walking the page headers instead would take a round trip for each page of each column. A failure before any success still goes through the submitter, because otherwise a fleet without access to the store would wait for each timeout twice.

## The export's tail

With those changes, the next night's validation took 2.0 s instead of 33, and its export 29.2 s. The time of a server followed its MinIO endpoint:

| The server's endpoint | Seconds until its last shard |
|---|---|
| Has no other server | 13 to 16 |
| Has two servers | 17 to 22 |
| Lost half or more of its CPU time to other tenants | 22 and 29 |

Now an upload to S3 gets a backup on the shard's other replica, once half of the shards are finished, it has taken 1.15 times their median, and that server is idle. Earlier backups would only share the saturated store.
On that night they would have started after about 21 s; **no fleet has measured them here.** In the test, where one of three servers' writes hang, a job without a backup took 21.8 s; the whole test, with an earlier failed export, now takes 8 to 11 s.

The loser is cancelled, and deletes its multipart upload. Otherwise each backup would leave up to a shard of billed parts. An estimate from each upload's progress could have started the last server's backups about 5 s earlier, but needs the bytes that the store has accepted, and was not built.

## The warm start's load

On that fleet the load took 24 s, of which the last 2.7 s waited for a few reads of 4 to 6 s. The store's machines were 10% to 30% idle and moved 167 GB, where the model needs about 63.
The workers had fetched about 87 GB of input from the same machines: eight files each, because their backlog counts as 0 during a load. A deep job's worker now holds one split until the load ends.
With three local workers, the input fetched during a load fell from 811 to 247 MB, in one run each. `lr` still reads ahead, because its input limits it. An earlier night, whose input was on other machines, loaded in 21.8 s, so the gain may be small.

## The warm start's validation

The training waited 5.5 s after the load, while 31 workers read their chunks and then predicted them. Half of such groups include a throttled worker. Now two workers read each chunk during the load, and the first result counts.

From the end of the load to the first commit, with 4 chunks, 8 workers and 30 to 150 ms for each request, in three alternating runs: 1.35, 1.48 and 1.52 s before; 0.88, 1.02 and 1.01 s after.
The load took 0.7 s longer there, because all workers shared 4 cores. With half of the workers killed or stopped during the load, or the active coordinator killed, the wait was 2.7, 4.7 and 0.7 s, and the loss was the same.

**On the fleet that gained little at first:** 4.7 s. Beside the load, the copy's upload took 20 s, and sampling it in the bucket another 3.6 s, so the chunks were read after the load. The submitter now samples its local copy. The upload was not changed; it shares the store with less input now.

Starting the training as soon as the workers have their rows would save the prediction's 0.4 s. But the loss of such a worker would then send the whole model through the submitter.

## Planning and publication

Planning 2,400 Parquet files takes about 9 CPU seconds, and 4 to 8 s on 4 cores. No step has over a third: decoding the samples and all validation rows, first touches of memory, and the search for `lr`'s rates, from which `dcn` takes only the order.

| Change | Before | After |
|---|---|---|
| The search for long rows requests its 256 footers at once, with 30 ms for each request | About 2 s, as the planning's remainder | 0.46 to 0.56 s |
| Several threads sample one long row group: the statistics of a cached file | 0.27 to 0.32 s | 0.14 to 0.19 s |
| The same: planning `lr` on that one file, with an identical plan | 1.86, 1.45, 1.71 s | 1.34, 1.49, 1.36 s |
| Requests to read a small object | 3 | 2 |
| Threads that check the sizes of 288 parts | 16 | 128 |

Planning took 4.9 s on the fleet with the second change, and 5.1 to 7.7 s on other machines before it. The report and the publication took 1.0 and 1.4 s: about 20 serial requests and 288 size checks, through the slowest endpoint.

Comparing the orders at the default rate would save `dcn` most of the search's 1 s. It could change a job's order, and was not tried.

## What stands in the way

**The store's links.** MinIO receives each byte on one machine and forwards it to the other 15, so 21 GB are about 4 GB through each machine's tunnel. The servers' own 3 s cannot be reached with this store.

Four local MinIO processes with 16 drives in tmpfs, 12 objects of 144 MiB, two runs:

| Requests | MinIO's CPU seconds for each GB | Network bytes for each byte |
|---|---|---|
| One unsigned PUT, as in the plain upload | 5.1, 5.2 | 1.81 |
| One signed PUT | 5.5, 6.3 | 1.81 |
| Signed parts of 48 MiB | 7.0, 5.9 | 1.81 |
| Signed parts of 16 MiB, as in an export | 8.1, 7.2 | 1.82 |
| Reads of whole objects | 2.0, 1.7 | 1.77 |
| Reads of 16 MiB | 2.8, 2.4 | 1.81 |
| Reads of 4 MiB, as in a load | 5.8, 4.4 | 1.96 |

Longer requests would save a store's CPU time, which was not the limit, and a tenth of a load's bytes. They cost memory on the servers, and unfinished jobs depend on the load's units.

**The model's bytes.** A row has 44: a key of 8, 16 float16 values and an accumulator. On a part of a small job, zstd left 40.0, and 34.0 by byte planes. That would save 23%, but a part would no longer be a NumPy file or have blocks at fixed offsets.

**No overlap with the training.** A snapshot is exact only at its log index. Using one would need a second set of parts for the changed rows, in every reader.
