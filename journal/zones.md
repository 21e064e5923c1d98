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

## Naming the servers that a stopped job needs

Status listed every holder of a lost shard, including the live replacements that were themselves waiting for it. A live holder can only
have more to give if it has restarted, possibly on the wrong disk. The map now records the holders that have restarted since the shard was last
fully synced, and status names those and the lost ones.

## Not done

Copies between servers are not counted in `cross_zone_bytes`, and do not prefer a source in their own zone. The warning about headroom
knows the initial model and the current rows, and cannot predict growth.
