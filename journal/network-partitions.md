# Deciding a partition from who reaches whom

## Problem

[The servers' scores](server-scores.md) compare each server with the median, so they cannot see a fault of most machines, and they sum the workers' reports, so they cannot see two sides.
Three bugs followed: [the larger zone](bugs/larger-zone-cut-from-workers-stops-job.md), [a cut between two zones](bugs/cut-between-two-zones-stops-job.md) and [a partly cut zone](bugs/partly-cut-zone-is-never-evicted.md).

## Decision

| Part | Rule |
|---|---|
| Evidence | After 1 s without a reply from a server, a worker probes all servers with replicas at once, at most every 2 s. `unreachable_server_ids` has those that do not answer. It survives the server's eviction. |
| Other causes | Reports about a server are ignored while the coordinator does not hear it either, or while it lacks capacity, and for 1 s afterwards. |
| Choice | `ReachabilityPolicy` excludes the servers that leave the largest product of workers that reach all the rest, and remaining servers. It tries the 16 most frequent reported sets, and the servers in the order of their report counts. |
| Stability | A new eviction must raise the product by over 10%, for 1 s. Keeping a server without replicas excluded needs no margin. The policy logs nothing; a new coordinator derives the same choice from the reports. |
| Safety | An exclusion only sets the share to 0. Placement keeps a shard's last synced replica, as for any eviction. |
| Scores | They stay 0 while an eviction is pending or no worker can commit. Workers on the other side do not count as waiting. |

| Option | Verdict |
|---|---|
| Use `unresponsive_server_ids`, without a new field | Not built. It also has servers whose disks delay a stage, so a checkpoint of most servers would look like a partition. |
| Ordinary probes, with timeouts | Not built. By reading, a reply would end the wait for a stage on a hung disk, and a timeout would close a connection that is only slow. These probes have request ID 0, and change nothing else. |
| Probe on a second connection | Not built. It would avoid the queue behind a large stage, but add handshakes just when servers are overloaded. The deadline grows by the last stage's latency instead. |
| Leave the scores running | Failed in 4 of 24 simulated seeds: they evicted the side that had been kept, or three of five unreachable servers to no effect. With the reset, 18 of 18 seeds passed, those four among them. |
| Maximize the workers alone, or the servers alone | Not built. The coordinator does not know which limits the rate, and one worker with a bad route must not evict a zone. |

In `degraded_machine_test`, with seed 1 and workers as the limit:

| Cut | Rate before | Rate after | Longest gap after |
|---|---|---|---|
| No worker reaches four of seven servers | 0% | 100% | 3.6 s |
| Two zones, with 5 and 7 workers | 3% | 60% | 3.5 s |
| The same with 6 and 6, one way | 0% | 51% | 3.5 s |
| A quarter of the workers do not reach a zone | 77% | 76% | 0.1 s |

The last row shows the price of the product: where workers are the limit, evicting that zone's servers would give the full rate. Only a measured rate can tell.
A cut that stalls a large transfer is reported up to 4 s later. Nothing here was run on separate machines, or with more than 24 workers.

**Cost:** a waiting worker sends one empty pull to each server every 2 s. The report has a new field.

## For a redesign of the evictions for slowness

- The scores still evict an unreachable minority first, after about 1.5 s, and call it slow. They run until the first reports of unreachable servers arrive, 2 s into a cut, and can choose the wrong side in that time.
- Scores compare servers with each other, so resetting or evicting some shifts the median, and the rest get a verdict within one update. Acting on one machine or zone at a time would end that.
- Keep `ServerAssessor::list_waiting_fractions`: workers that are cut off blame the remaining servers for as long as the partition lasts. The normal rate also falls with those workers, without a fault of any server.
- `ReplicaManager::rebalance_replicas` moves nothing while any score has an excess, so two slow servers keep each other's reduced shares from being applied. Only a drain bounds that wait.
- `ShareController::limit_reductions` gives a whole share to the first server of a zone that returns. After a cut of the larger of two zones, one server received all 42 shards, and passed most on within 4 s.
- A measured trial could replace the product above, and the 10% margin.
