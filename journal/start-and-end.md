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

## Version 0.6.0

No fleet has run these changes. Local figures are from 4 cores of a machine with a load average of 60 to 120, with 30 ms for each request.
The input is 2,400 URLs of 12 of the night's files, and its validation file.

### The first reads

On the fleet, half of the workers had committed 4.8 s after the planning. One worker with a 200th of the file servers' links, 24 MB/s, took the same time.
Its reader merged the 40 column chunks of a row group into one range, so the first run waited for all 74 MB, and for 40 MB of the next three files.

| Change, only for a worker that has no input | From the submission to the first commit, s |
|---|---|
| None | 4.81, 4.85, 4.88 |
| It requests the first 15% of each column, then up to 40%, and then the rest | 1.97, 2.07, 2.16 |
| And while those first requests run, others start only if fewer than 8 are running | 0.81, 0.88, 0.94 |
| The same without a limit on the link, one run | 0.7 |

The second step was needed because requests share a link equally, and the transfer window holds a second of it. That file takes about 100 more requests; later files take none.
These files have pages of 20,000 rows. With pages of 1 MB, most of their columns would be one page, and the gain smaller; that was not measured.

### Planning and publication

From the start of `submit` to the submission, in three alternating runs: 5.2, 5.3 and 6.6 s with 0.5.0; 3.5, 4.3 and 4.4 s before these changes; 3.0, 3.2 and 4.1 s after them.
So the checks of 0.6.0 have not slowed it. Nor have they slowed the end of a small job, cold or warm: 3.6 to 5.3 s with 0.5.0, and 3.0 to 4.8 s.

Of 8.9 CPU seconds, zstd took 26%, the first touches of up to 1.3 GB 22%, the search 11%, and the extrapolation of `lr`'s rate 4%.

| Change | Its own gain |
|---|---|
| `dcn` skips the extrapolation, and the footers for the search for long rows arrive during the search for rates | Together, planning took 2.57 to 2.83 s instead of 2.88 to 3.09 |
| A small object takes one request instead of two, and an absent report is not read | 4 fewer serial requests after the export, of about 22; 14 fewer in a warm start |
| Prefaulting 400 or 800 MB during the listing (rejected) | 2.59 to 2.85 s and 2.64 to 2.70 s, against 2.57 to 2.83 |

All validation rows are still decoded, since that is what refuses a malformed row before the job starts. The search for rates stays too, because the order is compared at its rate.

### The export and the load are unchanged

**Longer requests gained nothing.** One MinIO process with 16 drives in tmpfs, 6 shards of about 145 MB, three alternating runs:

| Part size | MinIO's CPU seconds | Export, s |
|---|---|---|
| 16 MiB (kept) | 3.78, 3.62, 3.52 | 1.45, 1.85, 1.59 |
| 64 MiB | 3.71, 3.29, 3.42 | 1.58, 2.24, 2.05 |
| One PUT | 3.53, 3.50, 3.34 | 2.08, 2.54, 2.14 |

A server must buffer more before its first request. This MinIO would not start four nodes on loopback, so the table lacks the requests between nodes that the earlier one has.

**No overlap with the last rounds fits the format.** A model has one part for each shard and table, each key once, and its documented reader concatenates the parts.

- Writing early and adding the changed rows would repeat keys.
- Copying unchanged ranges within the store needs 5 MiB without a change, or 119,000 rows. Rows are in hash order, so the changed ones are spread evenly.
- Rows that no later example has could be written early, as the first requests of the same part. From 5.9M keys in 2.5M rows and 477M in 3 billion, the last 15% of the rows have an estimated 31% of the keys.
  But the servers would need those keys in advance, from a second pass over that input. The early 14 GB would also use their links while these limit the training. That is a new protocol, and was not built.

Moving unstarted shards to an idle replica, or starting backups from each upload's progress, would save an estimated 2 to 3 s of the final night's 26. Neither helps if the store's slowest machine sets the rate, and neither was built.

Reads of 16 MiB would halve the store's CPU time in a load. But a load unit is one push, so every worker would stage four times as much at once. That was not tried without a fleet.
