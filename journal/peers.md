# Tuning the peers

## Problem

The peers had last run beside 0.1.0. They were rebuilt from their settings in [earlier-measurements.md](earlier-measurements.md), with
`-O3 -march=x86-64-v3`, and compared with 9f26fed. [benchmarks.md](../docs/benchmarks.md#peers) has the result. Its 8 Zen 5 cores are not the
16 of the earlier figures, so only ratios compare:

| spotps / peer | `lr` | `fm` | Pull + push | Dimension 16 |
|---|---|---|---|---|
| 0.1.0 | 1.5 | 1.5 | 0.85 | 0.31 |
| 9f26fed, medians of three | 2.5 | 1.7 | 0.68 | 0.43 |
| 586ffb5, one run against the best of the tuning below | 1.9 | 1.9 | 0.69 | |

## Settings

One run each. Times are from the idle machine; the other rows ran on a loaded one, and show only the loss. The chosen rows are bold.

`linear` has AdaGrad with `lr_eta` 0.1, no penalty, shuffle or compression, and one OpenMP thread. Its batches grow from 200 rows.

| Workers + servers | Batch | Batches in flight for each | Seconds | Log-loss |
|---|---|---|---|---|
| **6 + 3** | 50,000 | 2 | 10.0 | 0.46298 |
| 8 + 4 | 50,000 | 1 | 10.7 | 0.46297 |
| 16 + 4 | 50,000 | 1 | 12.1 | 0.46319 |
| 16 + 4 | 130,000 | 1 | | 0.47884 |

`difacto` has 16 factors, `lr_eta` 0.05 for the weights, and 4 servers.

| Workers | Batch | Threshold | Factors' `lambda_l2`, `lr_eta`, `init_scale` | Seconds | Log-loss |
|---|---|---|---|---|---|
| **8** | 30,000 | 300 | 0, 0.02, 0.003 | 27.1 | 0.4708 |
| 8 | 10,000 | 300 | The same | 37.5 | 0.4682 |
| 16, with 8 servers | 10,000 | 1,000 | The same | | 0.4731 |
| 12 | 10,000 | 300 | 0.1, 0.02, 0.01 | | 0.4711 |
| 12 | 10,000 | 300 | 1, 0.01, 0.01 | | 0.4786 |

ps-lite's answer is checked as in `pull_push`. M keys/s, with the pulls in flight for each worker:

| Servers + workers | Dimension 1 | Dimension 16 |
|---|---|---|
| **8 + 8** | 51.8 (48) | 25.3 (12) |
| 4 + 4 | 50.3 (48) | 25.1 (12) |
| 6 + 2 | 45.5 (96) | |

Ten minutes later the first row gave 38 and 19, and spotps had slowed as much. spotps ran with the benchmarks' process counts for 16 cores.

## A full disk

With 11 GB free, `pull_push --dimension 16 --units 2880` filled the disk, and two of three runs failed. Each server lets its WAL take
half of the free space, and four shared one file system. The reported runs had about 23 GB.
