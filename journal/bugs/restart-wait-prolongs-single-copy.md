# The wait for a server's restart prolongs the time in which a shard has one copy

- **Status:** open
- **Severity:** 2
- **Area:** Servers
- **Found by:** the design of [restart in place](../restart-in-place.md)
- **Test:** none for the loss; the scenarios `restarts_in_place` and `log_only_overlaps` cover the wait
- **Known issue:** With two replicas, a shard is lost if its second disk fails before the first is replaced. The wait for a restart adds up to 60 s to that time, or 10 s if the machine is silent.

While the coordinator waits for a dead server, the replacement stores only the later commits. If the dead server's disk is gone, the earlier rows are only on its partner's.

**Review** (a model's judgement, from reading `log_only_policy.cc`): no fix removes the loss, and a shorter exposure needs a feature.

- The loss takes both disks of a shard with two replicas. P3 promises one, and `--replicas 3` survives two. Without any wait, the same loss remains possible until the copy ends.
- The coordinator cannot tell whether a dead server's disk exists. It already ends the wait on each sign that it has: a drain or notice, an eviction, an unreachable
  machine, a server that returns without its shards, and a partner that is lost or evicted.
- Copying at once while the server may still take its replicas back would remove the added time, but restore the traffic that the wait exists to save. A copy
  at a low rate during the wait, or an option for `max_restart_wait`, would be a feature.
