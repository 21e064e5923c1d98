# Measurements of 0.1.0 and 0.2.0

The manual had these figures until the code that they measure was rewritten for 0.3.0. They are the baselines for
repeating each measurement.

## Scheduling policies

`benchmarks/scheduling/run compare` runs 800 worker and 24 server processes in integer mode, with 250 ms of
emulated compute per unit, two replicas and fdatasync, and checks that the model is exact. The night has 48
revocations an hour, a fifth of them silent, 180 s boots and 20 workers at 30% speed, for 10 minutes. These
figures are from one run of version 0.1.0 on a 32-core AMD EPYC virtual machine, which had other load
during the last two. `--help` lists more experiments, and fault injection
defines efficiency.

| `--policy` | A lost worker's partitions | Efficiency |
|---|---|---|
| `reassign` | Move | 0.999 |
| `fixed-partitions` | Wait for its replacement | 0.031 |
| `barrier` | The same, with bound 0 | 0.013 |

![Throughput and min_clock under three policies](../docs/images/scheduling-comparison.png)

`benchmarks/scheduling/commit_ceiling` measures three coordinators and etcd under 1,000 stub workers:
46,000 commits/s with version 0.1.0 on the machine above. The limit is the coordinator's one thread.

## Recovery times

All processes share one 32-core AMD EPYC virtual machine and one disk. Data is synthetic and compute
is emulated. Ranges are of three runs.

`benchmarks/failover --rows-per-server 10000000 --load 0.8 --faults silence-server silence-machine`
runs 32 workers and 4 servers at 80% of their peak rate:

| Silent | Commits resume, s | Two copies, s | Push p99 in the next 6 s, s | Rate during its return |
|---|---|---|---|---|
| A server | 1.07-1.10 | 2.3-2.7 | 0.11-1.03 | 97-98% |
| The active coordinator's machine | 2.09-2.77 | 4.0-5.0 | 0.71-0.81 | 94-100% |

`benchmarks/degraded_machine` degrades one of 4 lightly loaded servers for 60 s. Cells are the share
of the normal rate and the longest time without a commit, in one run:

| Fault | A server | With the active coordinator |
|---|---|---|
| Slow disk (the server's files only) | 98%, 0.9 s | 99%, 1.0 s |
| Slow link | 97%, 0.2 s | 96%, 0.2 s |
| 30% packet loss | 95%, 0.4 s | 91%, 0.4 s |
| Stopped for 0.4 s of every 0.5 s | 97%, 0.5 s | 93%, 1.0 s |
| Link down for 1.2 s of every 1.5 s | 99%, 1.1 s | 97%, 2.2 s |
| Crash loop | 99%, 1.0 s | 96%, 2.2 s |

`benchmarks/mass_join` starts 10,000 worker sessions with TLS at once, in 20 processes, against 3
servers. Each has committed a unit after 26-28 s, and again 7-8 s after the active coordinator goes
silent. None is revoked, and `spotps status` takes at most 1.8 s.

## Disk use

In a 150 s integer job of 157,998 units with 0.9M rows per server, the largest server directory
stayed between 604 and 625 MiB and the largest etcd directory between 123 and 124 MiB:

```sh
benchmarks/failover --rows-per-server 300000 --keys-per-unit 5000 --workers 12 \
    --baseline-seconds 150 --faults
```

With 57M to 69M rows of 24 bytes per server, and replicas moving, the peak was 5.5 GiB.

## The local cluster

On a shared 32-core EPYC virtual machine under other load:

| Command | Time |
|---|---|
| `spotps train --model integer --clocks 10 --output out`, from start to exit, 10 runs | 0.7 to 1.3 s; with `--tls`, 1.4 to 2.0 s |
| With `--workers 970 --servers 24 --compute-time-ms 250`: until all 1,000 processes run | 1.7 s |
| The same: from SIGKILL of `train` until no process remains | 1.0 s |

## Reading models and converting input

`benchmarks/model_lifecycle --rows N`, for logistic regression with synthetic keys and default
durability. Eight servers share the one disk of an idle 32-core AMD EPYC (Zen 3) virtual machine. Each
column is one run, with the model in the page cache.

| | 0.6M rows | 400M rows (6.4 GB) |
|---|---|---|
| `predict`, 1,000 rows | 0.02 s | 0.85 s |
| `predict`, 4M rows of Criteo text | 0.21 s | 1.2 s |
| Peak resident memory of `predict`, mapped parts included | 0.04 GB | 8.6 GB |
| `export --format tsv` to `/dev/null` | 0.03 s | 1.2 s |

`convert` takes 0.02 s for 1,000 rows of Criteo text and 0.44-0.48 s for 4M. `spotps train` on 1,000 rows
takes about 0.5 s from start to exit.

On 32 idle Zen 3 cores, `spotps convert` takes
1.4 s for 20 million Criteo rows (5.5 GB) in memory. One compressed file converts at the speed of
one decompressing thread, so prefer many files to one.

## `Predictor`

A row of 39 fields takes 2.4-3.6 µs in C++ (`build/predictor_speed`) and 5-7 µs in Python, with an `lr`
model of 1.8M synthetic keys on a shared, loaded AMD EPYC virtual machine.

## A worker's memory

With `--threads 1` it also has a network thread, and a third with `--spot-notice`. With TLS it has 18.3 MB
resident, of which 2.1 MB are private; connections to 24 servers add 2.3 MB.

## Packages

| Form | Check |
|---|---|
| Debian package, git URL | Each trained on the input of `benchmarks/main_job`, the package in a minimal Debian 12 tree |
| Wheel | In a minimal Debian 12 tree with only Python, NumPy and `etcd`: trained on Parquet from MinIO, and ran a `Predictor` |
| Debian 13 | `make build`, without Parquet, and a small job with TLS |
| systemd units | Not run under systemd. `systemd-analyze verify` accepts them. Their commands ran two jobs with the example configuration, as user `spotps`, in three network namespaces. |
| Dockerfile | Not built. Its `make deb` and package installation ran in Debian 12 trees. |
| Kubernetes manifests | No pod has run. The API server of Kubernetes 1.34 accepts them with strict validation. |
| etcd | 3.4.23 (Debian 12), 3.5.16 (Debian 13) and 3.5.30. A coordinator refuses releases before 3.4.21 and 3.5.5, which can acknowledge a write before it is synced, and the untested 3.6 unless `SPOTPS_ALLOW_UNTESTED_ETCD` is 1. The minimum also applies to `--etcd-endpoints`. |
