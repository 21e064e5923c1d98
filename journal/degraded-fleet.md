# Degraded machines among 24 servers

## Problem

On 8 server machines every fault of a minute left 72-84% of the rate, against a target of 85%. The suspect was
unpaced copying of replicas. On 24 machines a lost server's replicas are copied in about 4 s, and its return costs
nothing measurable, so copying got no pacing. The losses had other causes.

## Method

24 server machines of 2 cores, three of them with a coordinator, run `lr` with TLS on
`synthetic:rows=2e11,click_rate=0.03,scale=18`, which has 269M parameters. Seven worker machines of 8 cores give
3,800 units/s (62M examples/s) and wait for the servers for 38% of their time or more; that is taken as the peak. Five give
2,970 units/s, or 78%. The machines are those of [benchmarks.md](../docs/benchmarks.md#on-separate-machines).

1. Start each worker with `SPOTPS_TRACE_DIRECTORY`, and pipe `tail -n +1 -F` of its trace through
   `benchmarks/fleet/summarize_faults.py collect` into a file of its own.
2. To make a coordinator the active one, stop the other two with SIGSTOP for 1.4 s. That does not move etcd's leader.
3. Apply the faults below one after another to one job, and list their times for `summarize_faults.py report`.

| Fault, for 60 s | Definition | Rate, longest gap | With the active coordinator |
|---|---|---|---|
| Slow disk | 50 MiB/s | 97%, 0.5 s | 100%, 1.2 s |
| Slow link | 100 Mbit/s | 99%, 0.2 s | 90%, 0.8 s |
| Packet loss | 30% of what it sends | 101%, 0.2 s | 88%, 1.9 s |
| Stops | SIGSTOP for 1.2 s of 1.5 s | 100%, 1.2 s | 101%, 1.5 s |
| Flapping link | Nothing that it sends arrives for 3 s of 5 s | 94%, 1.7 s | 101%, 1.6 s |
| Crash loop | SIGSTOP for 1.2 s, SIGKILL, 0.8 s of running | 100%, 1.5 s | 107%, 1.3 s |

Each is one run at a0619dc. The machines' speed drifts by 10%: against the best 50 s, 3,290 units/s, the lowest rate at
this load is 85%. The slow link and the packet loss with the coordinator ran at 75% of the peak, and the first of these figures covers 49 s.
The slowest reassignment took 5.2 s. No healthy server lost its replicas in 23 minutes, six of them at the peak.
`reassignment_count` stayed 0 without faults, but rose by 8 under packet loss and a slow link, where no worker had failed.

**One more run missed the gap of 3 s.** At 8f7534c, with packet loss at a standby coordinator's machine, the rate was
89% and one gap 3.07 s. That server was evicted only after 52 s. The rule needs more than a fifth of the workers, here two
of five, to report it for more than half of the time. Using the stage waits that workers already report is the next thing to try.

| Event | Result |
|---|---|
| A silent server | Commits resume after 1.44 s. Its return runs at 111%. |
| The same with the active coordinator | After 1.53 s; the return runs at 102%. On 4 servers, eight stops of coordinator, etcd and server gave gaps of 1.7-2.1 s. |
| A stopped worker, a lossy server and the stopped active coordinator's machine; 18 s later another worker and server | Gaps of 2.6 and 4.8 s |
| 10,008 stub workers on 3 machines, against 3 server machines of 8 cores | All commit after 27.7 s. The slowest `status` takes 0.78 s. A failover revokes none; `status` then takes up to 1.67 s, and the stopped machine's server is replaced after 4.9 s. |
| `tools/check-history --scenarios degraded overlaps_with_quorum --bounds 1 --seeds 1`, on one machine | Passes; slowest reassignment 2.0 s |

## Push p99 after a silent loss

It is 1.6 s over the 20 s from the fault, which misses 1 s, and 0.7 s over the 20 s that start 2 s later. The pushes that
the fault catches are about 2% of those 20 s. They wait for the detection, 1.2 s, and then 0.3 s for their repeated stage.
Only a timeout of about 0.4 s would meet the target, with or without hedged staging. That was not tried, because it would
replace a healthy server after two TCP retransmissions.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| A new term inferred shares from replica counts before it knew the servers' speeds, and so penalized slow servers twice | Every failover moved 55 of 144 shards, repeatedly, and halved the rate | A server with replicas starts a term with a whole share. A failover moves nothing. |
| Checkpoints of all replicas at once | The rate fell by a third for 1-2 s in every 10 s | They are paced by the WAL's growth |
| Noisy speed estimates | A quarter of the rate | See [server-speeds.md](server-speeds.md) |
| A lossy coordinator delayed the log, and evicted the servers that waited for it | Six healthy servers evicted, a gap of 6.3 s, resignation after 18 s | A late log counts as an irregular link. Resignation after 3.5 and 5.1 s. |
| Writes of 0.7 s decayed the evidence against etcd's leader almost as fast as they added to it | The leader stayed on the lossy machine for 9 s more | Five slow writes suffice; tested only in a unit test |
| The timeouts of the coordinator and of its machine's server ran in sequence, and a write that a standby read after etcd's election counted as a fresh heartbeat | 2.9 s on 8 servers | A server that has not looked for the new leader, although most have, gets 0.3 s |
| A first connection between servers can take over 2 s | In the simulation, all new replicas moved a second time | An unanswered holder gets 6 s |
| Read preferences took a map version of their own | Twice the repeated stages | One change does both |

A wrong step: dating the leader's write to the previous read, alone, let a standby on a lossy link take over, and 5 of 18
simulated seeds fell below 85%, one to 36%. A takeover now also needs 0.3 s of reads that show no write; all 18 pass.
