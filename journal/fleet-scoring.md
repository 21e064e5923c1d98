# Scoring on the fleet

`predict` loads the whole model and uses one machine. A nightly scoring of a billion candidates needs the fleet, and a model of
hundreds of GB fits no worker. The output must have each row once, although workers are revoked in the middle of a write.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where is the model? | A copy on each worker | No: it must fit every worker, and each new worker downloads all of it. |
| | On the servers, through load units | Chosen. A scoring job is a warm start whose units push nothing, so the coordinator and the servers needed no change. |
| Which clocks? | Validation clocks, which read the exported values | No: their totals, progress and limit on malformed rows are separate from those that `status` shows, and the tables would keep the optimizer's state. |
| | Ordinary clocks on `add` tables of the values alone | Chosen. Such a table reads zeros for an absent key, is pulled exactly, and has no windows, admission or expiry. An `lr` row takes 4 bytes instead of 8. |
| How is a line written once? | Each unit writes a file with a fixed name, and a repetition overwrites it | No: runs have no fixed bounds, and a paused worker of a cancelled job could later overwrite the next job's file. |
| | Each attempt writes its own file before it commits | Chosen. The log names one attempt for each unit. |
| What is published? | The parts and a manifest | No: a bucket cannot rename, so a reader of `*` would see partial output and the files of lost attempts. |
| | One file, concatenated by the command | Chosen. It is atomic in both stores, and `cmp` compares it with a local `predict`. The copy starts only after the last commit. |

A part's name has its first unit as well as its attempt, because a log that was recovered from one disk can issue an attempt ID again.
The command also compares the number of lines with the log's row counts.

A job is recognized by planning it again and comparing fingerprints of the model, the input, its options and the units. That needs no
code for moved or grown input: any such command is another job.

The validation of `dcn` [on the workers](deep-night.md) fetches its rows outside any unit, because it reads a sealed job. Both end in the same `Scorer`.

## Measurements

`benchmarks/scoring`, single runs on a machine with a load of 110 to 150 on 32 cores, so only CPU time and memory are comparable.
The fleet is 3 servers and 4 workers of 2 threads, with `--input-memory-mib 128`.

| Model | Rows | One machine: s, peak GB | Fleet: s | Workers: CPU s, peak GB of one | Servers: CPU s, peak GB of one | Largest difference |
|---|---|---|---|---|---|---|
| `lr`, 50M keys, 0.80 GB | 1,000 | 0.6, 1.10 | 4.4 | 3.0, 0.20 | 4.6, 0.97 | 0 |
| | 4M | 4.7, 1.12 | 13.1 | 6.4, 0.35 | 9.6, 0.99 | 0 |
| `dcn`, 15M keys, 0.67 GB | 1,000 | 1.4, 0.79 | 3.1 | 1.8, 0.19 | 5.8, 1.03 | 0 |
| | 1M | 5.0, 1.09 | 9.1 | 28.2, 0.31 | 4.2, 1.01 | 9e-8 |

The rows of 1,000 are the cost of the load. Beyond it a row costs a worker 0.9 us with `lr` and 26 us with `dcn`. The command's peak is 0.07 GB.
On one machine the fleet is slower, since it replicates and syncs the model first. `dcn` differs in the last digits because a matrix product's
rounding depends on its number of rows. Nothing was measured on separate machines.

The first version uploaded the file one part after another, which a bucket limits to the rate of one connection. With 16 concurrent requests, 407 MB
took 2.8 to 3.2 s instead of 11.5 to 11.9 (three alternating runs; the tests' Python store, which emulated 50 MB/s for each upload and was then the limit).

A scoring of 3.2M rows of Parquet in MinIO, to 135 MB in the same bucket, equalled the local one byte for byte after 41 kills and pauses of its 4 workers
(compute time was emulated), the loss of a server's disk, a failover and a restart of MinIO.

## Lookups

Python's `lookup` sorted a copy of the table at its first call. It now uses the hash index of `predict`, which a model builds once for all its users.
With the `lr` model above, in CPU time:

| | First lookup | Memory beyond the model | 39 keys | 3,900 keys |
|---|---|---|---|---|
| Sorted copy | 15.3 s | 1.56 GB | 25 us | 767 us |
| Index | 0.9 s | 0.30 GB | 7 us | 238 us |

`spotps.torch.Predictor` with the network of `examples/deepfm.py` takes 0.31 ms for one row, 3.4 ms for 100 and 330 ms for 10,000, on one thread of
PyTorch 1.13. It copies the network: otherwise loading the next model would change the dense weights under a predictor that is still serving.
A table that is pickled without its model still uses the sorted copy.
