# TLS handshakes on the event loop collapse a mass join

## Problem

The first run with 800 workers and 24 servers on separate machines had no injected faults and yet
reported 1,265 revocations. Three seconds into the job the coordinator resigned because "most
servers cannot reach" it. Its successor had 173 workers for 10 s and all 800 only after 20 s. Runs on
loopback without TLS showed none of this.

## Cause

An OpenSSL 3.0 handshake with a client certificate takes milliseconds of CPU time. The event loop
runs handlers in arrival order, so with 800 handshakes queued, every heartbeat waits behind all of
them. Workers gave up on their hello after 1 s and reconnected, which added more handshakes.

A wrong first guess was the shard map, which is serialized for each of 800 welcomes.

## Options

| Option | Verdict |
|---|---|
| Longer timeouts | Slows every real failover, and the collapse returns with a larger fleet. |
| Session resumption | Does not help a first connection, which is the case in a join and in a failover. |
| Handshakes on a pool of 4 threads, established connections on the loop | Chosen. |

## Result

With only this change to the connection path, on the same machines, all 800 workers had joined 4 s
after the start, in the first term. A 164 s integer job with partitions and two power losses reported
14 revocations.

## The same storm after a failover

A full-size night at `4cc873f` lost the active coordinator's machine. Two seconds into the new term, six
healthy servers were declared lost with the dead one, and returned 0.2 to 1.5 s later: their hellos were
queued behind 720 workers' handshakes. Seven losses at once look like a restart, so placement waited another
3 s, and `min_clock` stood still for 8.8 s.

The connection grace applied after a restart of all coordinators but not after a takeover, because workers
that come back do not count as new. It now applies in every new term. A silent machine is still lost after
2 s, when its probe's connection fails. The price is that a server which is paused during a failover takes
6 s to be lost in a fleet of 800.

The first version (`14dc71f`) extended the grace that eviction uses too. A review noticed that a machine which
workers cannot reach would then have stalled a large fleet for about 14 s. Only a server without a session
gets it now.

The next night had no false loss, but counted 689 revocations for about 160 real ones. A worker gives up on a
hello after 1 s, and closing a connection still sent its queued frames for 2 s more. By our reading the abandoned
hello then arrived after the worker's next one, replaced that session, and ended it by closing. A connection that
is closed before it is established now drops its frames, which also spares the coordinator the rest of its
handshake.

That reading was at best incomplete. With the change, an integer run of 800 workers still counted 607
revocations for about 170 real ones after a failover. Its longest stall was 3.1 s and it was exact.

## Removing the storm from a failover

The count was reproduced on one machine: 800 TLS workers, the three coordinators on one core with three busy
loops, and SIGSTOP for the active one. A log line for each ended session showed that all 511 false revocations
of one run were closed by the worker before its first report. In TLS 1.3 a client is established one flight before
the server, so it has sent its hello while its certificate still waits in the coordinator's queue. Dropping the
frames of unestablished connections could not stop those hellos.

| Option | False revocations, one run each, on a busy machine |
|---|---|
| Before | 112; 243, with three resignations because servers' hellos timed out too |
| An unanswered hello stays open for 8 s while the worker asks the others | 594, 568, 511. The queue was longer than 8 s, partly because each question to a standby cost a new handshake. |
| Servers wait 8 s for a leader that a standby calls responsive (in the same runs) | Dropped: a leader that is cut off from the servers then failed its test of resigning within 10 s. |
| Workers also connect to the standbys 4 to 12 s after they join, and reuse those connections | 8, 0, 0. Chosen. |

The run with 8 had an unplanned second failover during the join. The price is two idle connections for each
worker. A failover in the first seconds of a job still meets the storm.

On separate machines (800 TLS workers on four machines, four servers, the active coordinator's machine
partitioned off), the report then counted 0 revocations.

With every worker machine's link capped at 500 Mbit/s and saturated, 3 of 128 live workers were still counted
as revoked in 70 s. Pulls took up to 2.8 s there, so we take these for heartbeats lost on the link for 3 s; that
was not traced. Such a worker joins again by itself.
