# The baseline

Tag `baseline` is commit `1cc2696f45b22d2572b88d1255c907cb3a50f168`, the first on which
`benchmarks/main_job` passed. Later speed work is measured against it with that command.

## The benchmark

Logistic regression on 25M synthetic Criteo-format rows (10.7M distinct keys, 25% clicks) in the page
cache. 12 workers, 3 servers and 3 coordinators with their etcd members share 16 cores and one disk,
with two replicas and fdatasync. The time runs from the start of `spotps train` to its exit, so it
includes the start of the cluster and the export.

The check is outside that time and does not trust the report's loss: numpy computes the log-loss of
`spotps predict` on 1M held-out rows, which must be within 0.5% of sequential AdaGrad's. The input and
the reference's result are cached, so two commits that are timed in turn read the same bytes.

## Figures

Six runs on an otherwise idle 32-core AMD EPYC virtual machine, after two warm-up runs:

| Examples/s | Start to exit | Training | Export | CPU time | Log-loss against sequential (0.462964) |
|---|---|---|---|---|---|
| 2.82M | 8.87 s | 7.82 s | 0.16 s | 58.7 s | -0.046% |
| 2.73M | 9.16 s | 8.34 s | 0.15 s | 60.8 s | -0.047% |
| 2.74M | 9.12 s | 8.20 s | 0.17 s | 61.6 s | -0.048% |
| 2.87M | 8.71 s | 7.68 s | 0.17 s | 58.9 s | -0.048% |
| 2.67M | 9.37 s | 8.15 s | 0.17 s | 60.5 s | -0.046% |
| 2.89M | 8.66 s | 7.58 s | 0.15 s | 58.5 s | -0.048% |

The median is 2.78M examples/s. The base rate's log-loss is 0.561730.

The odd and the even runs came from two builds of this one commit, and their medians differ by 4.7%.
A gain below that is not shown by three runs each.

The job used 6.7 of its 16 cores on average, so the baseline is limited by waiting, not by CPU.

## Version 0.5.0

`feab5919` alternated with the baseline, and then with release 0.4.0 on another machine. Both were idle and had 32 virtual Zen 3 CPUs.
Each commit had one warm-up run and its benchmark's default worker count, which is now 8. Both commits of a pair read the same files.

| Commit | Start to exit, s | Median | Median CPU time, s | Log-loss against sequential |
|---|---|---|---|---|
| The baseline | 8.17, 8.71, 8.58, 10.01, 11.25 | 8.71 | 55.3 | -0.048% to -0.026% |
| `feab5919` | 2.40, 2.42, 2.58, 4.99, 2.77 | 2.58 | 30.2 | -0.008% to +0.006% |
| 0.4.0, `c943701` | 2.57, 2.33, 2.31, 2.56, 2.60, 2.71, 2.64 | 2.57 | 31.1 | -0.011% to -0.005% |
| `feab5919` | 2.33, 2.59, 2.42, 2.59, 2.58, 2.57, 2.47 | 2.57 | 30.6 | -0.009% to -0.003% |

So 0.5.0 is 3.4 times as fast as the baseline, and as fast as 0.4.0. The run of 4.99 s took the usual CPU time. Its export took 0.72 s instead of 0.12,
and that of the baseline's run before it 0.61 s, which suggests a slow disk; the disk was not measured.
