# Measurements of components

These figures of 0.3.0 were in the manual at commit 3fa9c10. They guide work on a component, not the use of the product.

## Decoding input

`build/input_speed --data FILE` decodes synthetic rows of 39 features from the page cache. One thread's best pass, on a shared,
loaded AMD EPYC virtual machine (Criteo is several times slower without AVX2):

| | Criteo | LIBSVM | CSV | Parquet (zstd) | Binary | Synthetic |
|---|---|---|---|---|---|---|
| ns per row | 103 | 314 | 350 | 339 | 213 | 117 |

## Warm start, export and validation

`benchmarks/fleet`, one run each: 477M rows of `lr` (7.6 GB) from synthetic data, 24 servers of 4 cores,
25 workers and a submitter of 8, and TLS. A machine's link carries 300 to 450 MB/s.

| Phase | Seconds | Limit |
|---|---|---|
| Warm start from one MinIO machine | 23 | Its link |
| Export to it | 22 | Its link |
| Export through the submitter | 14 | Its link and CPU |
| Validation of 10M rows, during the first export; during the second | 3; 10 | The submitter |

`benchmarks/model_lifecycle --rows N` measures these phases and `predict` on one machine. `predict` maps the model's
files, and its index takes 6 more bytes per row.

## Remote input

`benchmarks/remote_input` trains on 4M synthetic rows from a mock store with 30 to 100 ms of latency. Ranges of three runs on an
idle machine of 32 cores, at 153684b, and at 8f7534c for shuffled gzip and zstd. Local text took 1.0 to 1.6 s, so the target of
1.5 times that plus 2 s is about 3.9 s. Bold cells have runs that miss it.

| Input | Order | Times read | Seconds, 4 workers | 100 workers | Samples, MB |
|---|---|---|---|---|---|
| One text object | Time | 1.01-1.04 | 1.8-2.5 | 2.3-2.6 | 35 |
| | Shuffled | 1.01-1.02 | 2.6-3.8 | 2.5-2.7 | |
| 2,000 gzip objects | Time | 1.01-1.04 | 3.1-3.3 | 3.3-3.5 | 50 |
| | Shuffled | 1.26-1.27 | **3.9-4.5** | **3.5-4.1** | |
| 11 zstd objects | Time | 1.00-1.04 | 2.1-2.2 | 2.3-2.8 | 77 |
| | Shuffled | 2.00-2.06 | 3.1-3.3 | **4.4-4.9** | |
| 4 Parquet files | Time | 1.00-1.04 | 2.1-2.6 | 2.8-3.1 | 210 |
| | Shuffled | 2.00-2.04 | 2.8-3.2 | 3.6-3.8 | |

Shuffled zstd is two splits, each of which decompresses everything on one worker. Shuffled gzip took 4.2 to 4.7 s with four splits
instead of eight, and with two sporadic 503 responses ending the request limit's fast growth.

## Simulated scheduling

`build/scheduling_ablations` simulates 800 workers with 250 ms units on the production scheduler. The night has 48
revocations an hour, a fifth of them silent, 180 s boots and 20 workers at 30% speed. Cells are
[efficiency](../docs/fault-injection.md#results), at most 0.992 because simulated pulls do not overlap with compute.

| Scenario | No input | Local input | Row groups from a store |
|---|---|---|---|
| The night | 0.992 | 0.992 | 0.992 |
| 60 times the revocations, all silent | 0.992 | 0.992 | 0.992 |
| Every 20 s another 2% of the workers at 5% speed | 0.991 | 0.991 | 0.989 |
| Half the fleet goes silent, in a 30 s run | 0.993 | 0.992 | 0.993 |

`build/split_ablations` simulates 3e9 rows from a store. `benchmarks/scheduling/run compare` runs the night on real
processes under each `--policy`, and `benchmarks/scheduling/commit_ceiling` measures the coordinator's commit rate.

## Large tables

Four servers with 183M keys of `lr` peak at 26.9 to 27.3 bytes of resident memory per key and replica,
of which the tables take about 23. That is from three runs on a 32-core AMD EPYC virtual machine:

```sh
spotps train --data synthetic:rows=3e8,scale=36,click_rate=0.03 --learning-rate 0.08 \
    --tls --servers 4 --workers 16 --output out
```

`benchmarks/large_table` compares the rates with 15M and 400M keys. `benchmarks/disk_limit` measures
the disk, and `build/server_stages` times each stage of a server.
