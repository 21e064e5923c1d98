# Healthy peers on a stalled network, and a slow etcd

## Problem

On 800 worker machines, five servers and 150 workers were declared lost at once as the ramp ended, and the
coordinator changed twice. That network can delay the first packet between two machines by seconds. When the
active coordinator's machine was destroyed, its successor resigned because etcd was slow, and commits stopped
for 7 s. The causes below come from reading and from the simulation, which got a first-packet delay and a
slow store. They were not traced on those machines.

## Rules

| Scenario in `degraded_machine_test` | Before | Rule | After |
|---|---|---|---|
| Two servers silent for 3 s | Both lost | A silence that another machine shares extends the timeout as a late heartbeat does, and evicts nobody | Same shard map |
| Three workers silent for 5 s | Not run; sessions ended after 3 s | The same; their work still moves when they are suspected | No revocation |
| Failover with a first-packet delay of 3 s | Gaps of 2.9 and 2.7 s, a healthy server lost | Servers keep connections to the standbys. A probe that times out is silence, not a refusal. | No server lost |
| Writes take 2.5 s after a failover | Term 4 | A slow store is no reason to resign. A standby that sees no write for 2 s tries to take over, and its conditional write queues behind the leader's. | Term 2 |
| Both standbys, or all hosts, cut off for 2.4 to 3 s | Term 2 | A standby that could not read the store discards what it held against the leader | Term 1 |
| 30% packet loss at the active coordinator's machine | Two healthy servers evicted, because their log was late | A coordinator to which most heartbeats are irregular evicts only one machine, and resigns on the word of one standby instead of two | Only that machine's server |

No rule has a constant of its own. Two servers that do die together are now lost after 5 s instead of 1. They
nearly always share a shard, so the job waits for one of them anyway. A single healthy server that is silent
for a second is still replaced: nothing tells it from a dead one within the target of 1.5 s.

Workers that read input now connect to the servers when they join. They used to do so in their first
attempt, which for most of a fleet is when the ramp ends.

The etcd client made a slow disk worse. Its timeout grew from 250 ms by an eighth per expiry, so writes of
1 s failed 12 times, each time on a new connection. A request now waits for 4 s, and the short timeout only
sends later requests to the next member.

On separate machines a server with a slow disk was evicted three times in a minute, because it looks healthy
without replicas. An eviction during its return now leads to the longest probation, 64 s.

## Real processes

One run each, on one machine, which was busy except for the last row.

| Command | Result |
|---|---|
| `benchmarks/failover --load 0.8 --workers 8 --rows-per-server 5000000` | Commits resume 1.07 s after a silent server, and 2.53 s with the active coordinator. Its return runs at 373 and 375 of 375 units/s. |
| `benchmarks/degraded_machine`, without the crash loop | 88-99% of the rate; longest gap 2.84 s |
| `tools/check-history --bounds 1 --seeds 1` | Slowest reassignment 1.5 s in `overlaps_with_quorum`. In `overlaps` it is 9.0 s, and a clock stalls for 13.5 s. |
| `benchmarks/mass_join` | 10,000 workers commit after 25.6 s, and a failover revokes none. The slowest `status` takes 2.59 s, above the target of 2. |

## Counts

By pattern, over all of `src` and `include`, so other work of the same period is included.

| | 0.1.0 | 0.2.0 | Before c433966 | After |
|---|---|---|---|---|
| Duration options: public fields with a nonzero default in headers | 65 | 18 | 22 | 16 |
| Named duration constants | 69 | 110 | 119 | 91 |
| Those with a literal value, not derived from another | 69 | 88 | 96 | 68 |
| Backup triggers | 10 | 1 | 1 | 1 |
| Thousands of lines | 39 | 59 | 75 | 75 |

That commit replaced local names for the same few values by those of `rpc/timing.h`, which derive from the heartbeat
interval and the reassignment deadline. It changed two status intervals from 250 to 200 ms, and removed no rule.
