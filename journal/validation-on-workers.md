# Workers predict a deep model's validation rows

## Problem

The submitter [scored every built-in model](one-evaluation-path.md#who-scores). A `dcn` row costs 20 to 25 us, so the night's 10M rows need over 200 CPU seconds
on one machine, twice with `--init-model`. Their keys' rows also cross that machine's link, and the training waited for the initial ones. The night has about 15 s for its end.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Score a sample | The gate needs no more, but the report would describe other rows than the user passed. |
| bfloat16 or int8 products on the submitter | At best three times faster, and the figures would differ from those of `evaluate`. |
| Validation clocks, as in a custom job | A commit has only a histogram, so the paired comparison with `--init-model` is lost, and a sealed job could not get another `--validation`. Jobs of 0.4.0 and jobs without workers would still need the submitter's path, so nothing could be deleted. |
| The servers predict | They are reachable and stay, but have an eighth of the cores, are busy with the export, and would need the models' code. |
| **Workers return predictions, outside the log** | Chosen. A prediction changes nothing, so it needs no commit. |

A chunk is 65,536 rows. A worker reads it, and runs the submitter's own code: the key set, the lookups and the scorer. It returns 6 bytes for each row, through the coordinator,
because workers do not listen. The submitter computes every figure from the predictions as before. Each of its requests lists the missing chunks, which is all the coordinator's state, so a failover
costs only the running chunks. If no worker is left or none can read the rows, the submitter predicts them.

**Originals or the copy.** The copy of `--validation` took an estimated 1.5 s for each million rows before the submission. It now follows the submission if the files are large and have versions, and workers read
the originals, so a warm start does not wait for it either. A replaced file must not decide the gate, so each prediction comes with a checksum of its row, which the submitter compares with its copy.

**Connections.** Each thread of a lookup took the next shard, and so connected to most servers, once for the dense table and once for the rows. With 200 workers that would be about 10,000 TLS handshakes on each server.
A thread now takes one server's shards for both tables.

## On the fleet

Single runs of the night, with 2M rows in one Parquet file on one machine:

| Case | Predictions |
|---|---|
| The export passed through the submitter, by a wrong setting | 19 s after the seal. They shared the submitter's link with 21 GB. |
| Direct uploads, after a restart of all servers | 7 s after the last warning about a replay, and 3.4 s before the export's end |
| `--init-model` | The training waited for 3.5 s. The servers were idle for 2 s of that, presumably while 31 workers read the one file. |

Workers [now read their chunks during the load](start-and-end.md), and prefer the copy to long row groups.
