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

## On one machine

All processes share 16 cores and one disk of an idle AMD EPYC virtual machine. The versions alternate.
Cells are the median and range of three runs.

| Command | 0.2.0 | 0.1.0 |
|---|---|---|
| `main_job`, M examples/s | 5.22 (4.80-5.32) | 7.29 (7.19-7.67) |
| `pull_push`, M keys/s | 73.1 (73.0-74.6) | 68.5 (67.5-72.8) |
| `pull_push --dimension 16 --units 6000` | 10.5 (7.1-14.7) | 7.9 (6.7-12.7) |

`main_job` is bound by the CPU, and takes 43% more of it than in 0.1.0. Its 25M rows allow only 250,000
in flight, so runs of units are short. `pull_push` has no limit on units in flight.

## Version 0.1.0 against peers

All processes share 16 cores and one disk of an AMD EPYC (Zen 5) virtual machine. spotps and the peer
alternate on the same input. Cells are the median of three runs, with the range if recorded. No peer replicates or syncs.

| Work | Command | spotps | Peer | Ratio |
|---|---|---|---|---|
| Logistic regression, M examples/s | `main_job --workers 8` | 5.85 | wormhole `linear`: 3.88 | 1.5 |
| Factorization machine, M examples/s | `spotps train --model fm --workers 8` | 1.77 | wormhole `difacto`: 1.19 | 1.5 |
| Pull + push, dimension 1, M keys/s | `pull_push` | 68.9 (65.9-69.7) | ps-lite: 80.7 (77.8-82.8) | 0.85 |
| Pull + push, dimension 16, M keys/s | `pull_push --dimension 16 --units 6000` | 10.5 (9.9-11.6) | ps-lite: 34.4 (32.8-37.1) | 0.31 |
| The same, spotps with bfloat16 | The same with `--wire bfloat16` | 17.1 (17.0-17.3) | The same | 0.50 |

- **Training** is 25M Criteo-format rows, timed from start to exit with the model saved, while the
  machine's other cores were busy. Held-out log-loss for logistic regression is 0.4621 for spotps and
  0.4622 for wormhole. For the factorization machine, on `--pairwise` rows, it is 0.4680 and 0.4710.
- **wormhole** is patched with an Abseil hash map, prefetching, jemalloc and shorter sleeps. `linear` has
  batches of 50,000 and sorts keys with pdqsort; unpatched and with batches of 4,096 it runs at 1.04M
  examples/s. `difacto` has batches that grow to 10,000, and gives factors only to keys seen 300 times;
  spotps gives them to all. With pdqsort it reaches 1.39M examples/s, at a log-loss of 0.4840.
- **Pull + push** is 25,000 skewed 64-bit keys per unit on an AdaGrad table of 11.6M rows, with float32
  values on both sides unless stated, including the table's growth. ps-lite has an Abseil hash map,
  prefetching, huge pages, 8 servers and 8 workers, each with 48 pulls in flight at dimension 1 and 12 at
  dimension 16. Its keys are sorted before the timing starts.

All servers share one disk, which `disk_limit` overwrites at about 3.6 GB/s. At dimension 16 the two
replicas' write-ahead logs cap the rate near 25M keys/s.

## On separate machines

24 server machines have 4 cores each, and three of them also run a coordinator. Each of 25 worker
machines has 8 cores. All are AMD EPYC virtual machines whose speeds differ by up to a
factor of 2. Their network is a software tunnel that takes about one core of each server machine, with
a round trip of 2 ms or more. All connections use TLS. Unless stated, each figure is from one run.

Start coordinators and servers as in Deployment, and then:

```sh
# On each worker machine; --slow-workers 1 on 20 of them:
SPOTPS_TRACE_DIRECTORY=traces benchmarks/fleet/run_workers.py --workers 32 --seed $RANDOM \
    --revocations-per-hour 115.2 -- spotps worker --threads 1
# Anywhere:
spotps submit --workers 800 --servers 24 --output out \
    --data synthetic:rows=3e9,seed=1,click_rate=0.03,scale=36 \
    --validation synthetic:rows=1e7,seed=1,click_rate=0.03,scale=36,held_out=1
```

`benchmarks/fleet/summarize_latency.py` turns the traces into commit rates and latencies.

### Without faults

That job, with no revocations or slow workers, has 477M parameters. The first two columns alternate on the
same machines, and have the median and range of three runs. The steady rate covers about 20% to 95% of the
rows. Log-loss is 0.11479 in every run of 0.2.0, and 0.11479 to 0.11481 in those of 0.1.0.

| | 0.2.0, one worker per machine | 0.1.0, 800 workers | 0.2.0, 800 one-thread workers |
|---|---|---|---|
| Start to exit, s | 66 (63-67) | 115 (108-122) | 129 |
| Steady rate, M examples/s | 77 (75-79) | 36 (32-38) | 34 |
| Server CPU time per example, us | 0.55 | 0.98 | 1.23 |
| Bytes into the servers per example | 88 | 186 | 160 |

### A night with faults (0.1.0)

Workers are revoked at 2,880 an hour, half of them silently, and replacements take 180 s. Twenty workers
are stopped for 70% of the time. Two worker machines are cut off for 20 s, and the machine with the
active coordinator is destroyed.

| | Logistic regression | Integer mode, 250 ms of emulated compute |
|---|---|---|
| Work | 3 billion examples, 477M parameters | 320,000 units |
| Start to exit | 137 s: training 110, export 19, validation 4 | 118 s |
| Throughput | 21.9M examples/s overall, 30.6M after the ramp | |
| Core-hours, 304 cores | 11.6 | 9.9 |
| Revocations in the report, with the 64 workers that are cut off | 155 | 155 |
| Longest stall of `min_clock` in one coordinator's term | 6.8 s | 2.7 s |
| Almost no commits after the machine's loss, from the traces | 5 s | 4 s |
| Slowest reassignment, from the report | 5.8 s | 1.2 s |
| Network bytes per example, from another run | 192 sent by workers, 14 received | |
| Peak disk use of a server | 3.4 GiB | 0.4 GiB |
| Result | Log-loss 0.11479; the better of two sequential runs has 0.11482 | Exact; every acknowledged push applied, and none of 1,218 rejected ones |

The likely bottleneck is the network tunnel of the slowest server machine, for which each unit waits: in a
profiled run no server thread was above 50% busy. The export passes through one machine. Both jobs end before
the first replacement worker has booted.

### Power loss

An integer job of 800,000 units, with 100 two-thread workers and 56 revocations, goes through two power losses of
all 24 server machines, each dropping unsynced writes. It is exact: every recorded acknowledgement is applied, and
no rejected push is. With a restart after 3 s, commits stop for about 10 s.

### Scaling (0.1.0)

Logistic regression with 32 workers and 55M examples per server and no faults, after the ramp.

| Servers | M examples/s | Of linear |
|---|---|---|
| 3 | 3.09, the mean of eight jobs (2.35-3.51) | |
| 24 | 25.6, 28.5, 29.1 | 104 to 118%; 91 to 104% of the fastest small job |

The eight small jobs run at once, on the same machines as the large one. With 3 servers every one shares
its machine with a coordinator, which lowers the base.

### Latency (0.1.0)

24 servers at 20.7M examples/s (`--compute-time-ms 276`), 80% of those machines' peak of 25.9M. A pull
includes its wait for the staleness bound, and a push runs from its first stage to the commit's
acknowledgement. Cells are p50, p99 and p99.9 in milliseconds, over 20 s.

| | Pull | Push |
|---|---|---|
| No faults | 56, 164, 268 | 157, 310, 436 |
| A server machine is destroyed | 65, 1,160, 1,280 | 173, 2,790, 3,230 |
