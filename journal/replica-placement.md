# When to replace a server, and where its replicas go

## Problem

Every commit needs every server that holds a replica, so one dead server stops the job until the
shard map changes. A needless change is expensive too: it copies a server's whole share of the
model twice, away and back.

## Detecting a loss

Virtual time in `coordinator_faults_test`, until a new clock completes:

| Rule | Server killed | Server and leader killed |
|---|---|---|
| 2 s without a heartbeat | 1.98 s | 2.23 s |
| Also at once when its session closes | 0.38 s | 2.23 s |
| Also at once when, without a session, a connection to its port fails (chosen) | 0.31 s | 0.51 s |

A closed session is weak evidence, because a live server closes it to reconnect, and a new leader
has no session to watch. The probe covers both.

## Not replacing

- **Restart of everything.** Servers return one by one, and the first two would receive all replicas.
  After a loss on several machines the map therefore stands until no server has left or returned for
  3 s. Restarting 4 servers 1 s apart makes no map change with this rule and 5 without.
- **Connection surges.** On separate machines with TLS and 800 workers, 9 of 24 healthy servers were
  declared lost 3 s after a restart of everything, one more was evicted, and 6 map changes followed.
  The first map of the same run needed 4 rounds of rebalancing. A longer timeout for all would miss
  the 5 s target, so the timeout now grows by 5 ms for each connection that a server is about to
  accept: 4 s for 15 s after its start with 800 workers, 0.16 s with 32. The first map waits up to
  15 s for a server that has started and whose port is open. That made a silent machine take 6 s to
  detect in those 15 s. The false losses were of servers that had yet to reconnect, and handshakes
  have since left the event loop, so a server with a session now gets at most 2 s more: 4 s in all.
- **Servers without a session.** The extension was wrong for them in both directions. After a power
  loss of the server machines the workers are not new, so a server whose hello waited behind their
  handshakes got none: two needless map changes in the simulation. After a failover with new workers
  a silent machine got all of it: 8.0 s until the next clock. The kernel of a busy or paused server
  still accepts a connection and a silent machine's does not, so a connection now fails after 2 s
  without that, and a coordinator that has seen no earlier term extends every server's timeout. The
  same cases give no map change and 4.1 s. Neither was repeated on separate machines.
- **Both replicas lost.** Nothing can be read until one returns, so the shard stays.
- **Most servers slow.** Eviction requires that the failing machines are a minority.

## Where

A replica goes to the live server of another machine with the fewest replicas, then with the fewest
shards in common with its partner. With 24 servers and 384 shards each server has at least 22
partners, so all of them are sources when it is lost.

Read preferences were first balanced by swapping one shard's two replicas while their counts differed
by 2 or more. That stopped at a spread of 2 around 16 with four servers per machine: 6% more reads on
the busiest server. A breadth-first search for a chain of swaps reaches a spread of at most 1.

A server can restart under its name on its partner's machine. Making it wait would deadlock when it
holds the only copy, so it is registered, and commits stop until the map separates the two replicas.

## A replica that cannot catch up

`test_replicas_of_a_lost_server_do_not_move_where_they_cannot_fit` failed once on a loaded machine, and
redundancy never returned. Placement acts on reports that can be a heartbeat old, so it can give a replica to a
server that has just run out of memory. That server never started the transfer, rebalancing waits for full
redundancy, and only lost replicas were replaced. A scripted simulation reproduces that deadlock.

| Option | Verdict |
|---|---|
| Move an unsynced replica off any server above its estimated capacity | Not built. The map cannot tell a retired holder with rows from an empty one, so two full servers would exchange the replica faster than either could sync it. |
| The server reports the shard as it reports one without a source, after 2 s | Chosen. If the partner is synced, the replica moves to a server with room, or else back to a retired holder. It also covers a cut between the two servers. |
