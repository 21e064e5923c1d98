# Zones and three replicas

## Problem

Spot capacity vanishes a zone at a time, and two replicas on different machines of one zone are then both lost. Naming the zone as
`--machine` gave the placement, but the health checks count a machine as one host, and no shard could survive in a single remaining zone.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Is the zone a hard constraint? | No. The machine is. A replacement ranks by room, then by a share above 0, then by the partners in its zone, and then by load. Rebalancing separates the replicas once it can. | With a hard one, the loss of one of two zones would stop the job. |
| Does a shard within one zone count as under-replicated? | Yes, if another zone is live. Operators already wait for that count to be 0. | A second counter, which every script would have to learn |
| What is a server without a zone? | It conflicts with none. | As a zone of its own, the first labelled server would get a replica of every shard. |
| Which replica serves a pull? | The worker's own zone ranks after the existing test for a much slower server, so a zone with most of the workers sheds reads by itself. | A quota from the coordinator |
| Do three replicas commit with a quorum? | No, all three store every stage. A commit with two copies would not survive two lost disks. | |

Placement was written for pairs. It now works on lists of servers, and its tests for pairs pass unchanged.

## Measurements

`train --model dcn --servers 6 --workers 3 --zones 3` on synthetic clicks, with all processes on 3 cores of a loaded machine. With two replicas in
three zones, a third of the pulls have no local replica, and a choice that ignored zones would send two thirds across. The fraction
assumes that two thirds of the sent bytes cross.

| A pull leaves its zone if the local server is | Pulled bytes that cross | Training on 600,000 rows |
|---|---|---|
| 1.25 times slower, as between two local servers | 48% | 34.9 s |
| 3 times slower (chosen) | 35%, 34% | 29.5 s, 32.6 s |

The first guess was that the existing threshold would do. Noise alone exceeded it for a fifth of the local pulls.

With 1.5 million rows, stopping the active coordinator's zone for good gave a reassignment of 5.4 s and a validation log-loss of 0.4757,
against 0.4760 without the fault; one run each. In the simulation, with six servers whose links are 80% full and with all workers
surviving, commits stop for 5.3 s, the copies halve the rate for one second, and it then stays at 91%. Nearly all of the gap is the longer
timeout for servers that fall silent together. It was left as it is, because it protects healthy servers behind a congested coordinator.

## Naming the servers that a stopped job needs

Status listed every holder of a lost shard, including the live replacements that were themselves waiting for it. A live holder can only
have more to give if it has restarted, possibly on the wrong disk. The map now records the holders that have restarted since the shard was last
fully synced, and status names those and the lost ones.

## Not done

Copies between servers are not counted in `cross_zone_bytes`, and do not prefer a source in their own zone. The warning about headroom
knows the initial model and the current rows, and cannot predict growth.
