# One score for each server, and the loss of a zone

## Problem

A push waits for the slowest server, and on a saturated fleet [that server changes every few seconds](deep-fleet.md#where-a-round-goes).
[The earlier rules](degraded-servers.md) had four accumulators for each server (lost time, time as the bottleneck, delay and stall time), two kinds of trial, and a separate comparison of disk stalls.
By reading, they had three faults:

- Their only measure of progress was commits. A healthy bottleneck that works through aborted or repeated stages commits nothing, and was charged in full.
- A server that lost a third of its speed for 6 s was evicted, although the job is faster with it.
- A failover forgot the scores, shares, probations and silences, and guessed a probation for every server without replicas.

The loss of a zone stopped commits for over 5 s, because servers that fall silent together get [a longer timeout](shared-silence.md).

Unless stated, figures are from `degraded_machine_test` in virtual time, with seed 1. Its `SaturatedFleetTest` has three zones, and links that limit the job to half of the workers' rate. Every 0.5 to 8 s, each
server's link gets a new round trip of 2 to 36 ms and loses up to 34% of its capacity. The simulation has no CPUs, TLS handshakes or etcd elections.

## The score

| Part | Rule |
|---|---|
| Blame | The fraction of the busy workers that report the server as late, doubled, and held for a second. A stalled disk needs no report. |
| Progress | The higher of the commit rate and the server's own bytes on its sockets, each over its normal rate. Bytes of incomplete frames count. A stalled disk has no byte progress. |
| Score | The integral of blame times the shortfall below 80% of the normal progress. It decays only while the job progresses. |
| Peers | Only the excess over twice the median machine's score counts, so common stalls cancel. The median is capped at 4 s, so a hung disk is still evicted. |
| Verdict | At an excess of 0.9 s, the server is evicted if it has cost over 40% of the time, or if it stalls repeatedly. Otherwise it loses a quarter of its share. |
| Trial | Blame at the normal rate has a minimum cost, so that a server that was slow from the start is found. It applies again only after the rate has risen. |

| Option | Verdict |
|---|---|
| Bytes alone | Not built. A job that is stuck from its start moves only repeated requests, and their rate would become the normal one. |
| A late heartbeat raises the score without blame, as a stalled disk does | Failed in a unit test: a server whose load delays the coordinator's link makes all heartbeats late, and was never evicted. So the limit of one eviction while most heartbeats are late stays. |
| No decay while a server is blamed | Failed in a unit test. After common checkpoints the peers' scores decayed first, and the last two servers to finish lost a quarter. |
| A trial always takes a quarter first, and evicts only the second time | Failed in the unit tests: packet loss from the start took over 3 s, and one stall in 30 s was enough for the second step. It now needs two stalls within 4 s, where the earlier rule needed one. |
| The evidence travels in the servers' hellos, as their speeds do | Not built. A silent or restarted server carries nothing. It is a `HealthCheckpoint` in the log, written each second while units commit, and whenever a verdict changes. |
| Delete `SpeedMeter` too | Not done. It [balances CPUs of different speeds](server-speeds.md) before any worker reports a wait. |

The ten faults of `DegradedMachineTest` kept 89% to 95% of the rate before, and kept 91% to 95% afterwards. A slow link first fell to 87%: the server's share had returned to 1 before its replicas did, so its second
eviction got a probation of 16 s. Any second eviction now gets 64 s.

## The loss of a zone

| Change | Before | After |
|---|---|---|
| A silence within one zone, which has at most half of the servers, is one fault | Commits resume after 5.4 s | 1.7 s |
| The waits for all of its servers [to restart](restart-in-place.md) end in one map change | One change for each server, 0.1 s apart, and each repeats all stages in flight | One |
| Lost replicas are replaced in the order of the dense keys. Of 12, 24 and 44 rows, the busiest of 16 servers has | 3, 4 to 5, and 7 to 10 | 2, 3, and 7 to 8; the means are 1.5, 3 and 5.5 |

The price of the first is that a zone whose links stall for over a second loses its replicas. Large ones are log-only for 10 s, and return without a copy.

| Workers and servers | Fault, with the active coordinator | Commits resume after | Rate of the next 15 or 20 s | Healthy servers evicted |
|---|---|---|---|---|
| 24 and 12, seven seeds | A zone, with a third of the workers | 1.6 to 2.0 s | 53% to 66% | 0 |
| 200 and 24 | One machine | 1.5 s | 89% | 0 |
| 200 and 24 | A zone | 1.7 s | 67% | 0 |
| 800 and 24 | One machine | 1.6 s | 92% | 0 |
| 800 and 24 | A zone | 1.6 s | 70% | 0 |

The simulated tables are small, so these rates say little about the cost of the copies: in one run they took 40% of the remaining rate for 5 s. A failover aborts all attempts, so commits also wait for one computation: 0.25 s here.
With real processes on 4 cores of a loaded machine, `train --model dcn --servers 6 --workers 3 --zones 3` committed again 1.4 s after SIGSTOP of the active coordinator's zone, in one run.
On 24 server machines at 17M examples/s, with only the first change, cutting off that zone with its 8 servers and 58 workers left a longest gap of 1.3 s and a slowest reassignment of 2.4 s. No healthy server was
evicted, and redundancy returned after 30 s, in one run.

A wrong measure: the longest gap between commits gave 1.0 s for a failover, because the new term first reveals its predecessor's last commits. The test now waits for a commit after that.

## Mass revocation

`tools/check-history` stops a third of 8 workers with SIGSTOP for 12 s, then a third with the active coordinator's machine, and then all but one. Another scenario stops all of them, twice.
Both passed without a change to the product. On a loaded machine, the slowest reassignments took 1.6 s and, from the replacements' start, 1.3 s.

The scenario `restores` had reported reassignments of 17 to 48 s. Its summary included the units that were lost with all disks: their next attempt is in the restored job. It now counts the time from
the snapshot to the restored job's first attempt as an outage, and checks the limit for every other fault. Three runs pass; the slowest of one run's 106 reassignments took 2.0 s.
Faults between a snapshot and the loss of the disks stay unchecked, because the commits of that time are lost.
