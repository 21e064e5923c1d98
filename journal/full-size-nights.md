# Full-size nights

800 workers, 24 servers, 3 billion synthetic examples, with the faults of `docs/benchmarks.md`. Every run had
477,230,344 parameters and a log-loss of 0.11479.

| Commit | Start to exit | Longest stall | Revocations counted | What it exposed |
|---|---|---|---|---|
| `4cc873f` | 137 s | 8.8 s | 370 | Healthy servers declared lost after the failover: [tls-handshake-storm.md](tls-handshake-storm.md) |
| `14dc71f` | 133 s | 6.1 s | 689 | Healthy workers lose their sessions after the failover |
| `8c1b814` | 128 s | 6.7 s | 142 | The machine was destroyed too late, during the export. The stall had no failover to explain it. |
| `8c1b814` | 148 s | 6.6 s | 575 | A full disk |
| `c9f3c02` | 140 s | 6.9 s | 153 | Nothing. No server used more than 3.1 GiB of disk. |
| `3e665e0` | 137 s | 6.8 s | 155 | Nothing |

About 150 to 170 revocations are real, counting 64 workers that are cut off. The third run, without a failover
during training, and the last two, with connections to the standbys, are the ones whose counts fit that.

## The full disk

In the fourth run, a server that shared its 8 GiB with an etcd member stopped with "No space left on device",
50 s after it had taken on replicas of the destroyed machine. The job continued without it. With `R` about
0.7 GB, the documented `6R + 3 GiB` is about 7.3 GB, so the disk had almost no margin and none for etcd. We did
not record what filled it, so whether the server kept to that bound is not established. Experiments
afterwards showed that the bound failed during a long catch-up: [disk-space.md](disk-space.md).

## The long night

`benchmarks/scheduling/run long-night` runs 970 workers, 24 servers and three coordinators with their etcd members on one
machine for 30 minutes, in integer mode with emulated compute. Its 250 ms units ask for 3,880 commits a second. An 8-core
virtual machine reaches about 1,300, with 0.2.0 too, so it needs `--compute-time-ms 2000`. Longer units hide more of a stall.

A first run, at 0483dfa, was exact, with an efficiency of 0.979. Descriptors, the servers' and workers' memory, and the
servers' disk use were level over the last 20 minutes. A coordinator grew from 38 to 46 MB, and etcd's database from 3.0 to
5.5 MB. Repeated work was 1.05%: there were 6,609 backups, yet the 20 slow workers won nearly all their units. One lossy
link hit a server that was down; the scenario now names its target.

At e1e5226, on another such machine, the run was exact and level too, but its efficiency was **0.921**, where 0.97 is the target.
It had 1,152 reassignments instead of 788, and 15,488 rejected pushes instead of 8,649; the slowest reassignment took 6.6 s. The
code, the machine and that lossy link all differ between the runs, so a regression is neither shown nor excluded.
