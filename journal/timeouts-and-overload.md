# One failure detector, and admission under overload

## Problem

Servers, workers, standbys and operators each had their own timeouts, pause compensation and search for
the active coordinator. A server's timeout was 2 s plus a grace for each connecting worker, and 6,400
workers still locked up all coordinators.

## Detection

`src/rpc` has one clock, one detector and one leader link. Duration fields with a default in headers fell
from 64 to 16 (counted by pattern, with the scheduler's changes). Named duration constants in `src` rose
from 69 to 93: some options became constants derived from `timing.h`, and new features brought their own.

A node fails after 1 s. Three kinds of evidence replace the grace, up to 5 s in all: its recent heartbeat
delays, commits (each proves that every server acknowledged a stage), and its answers to the coordinator's
probe. After a silent loss commits resume in 1.07-1.10 s (2.11-2.20 before), and with the active
coordinator in 2.09-2.77 s (3.71-3.74); three alternating runs.

## Admission

By reading, three things collapsed a mass join: one accept for each turn of a busy event loop, a FIFO
queue of handshake steps, and closing the oldest unfinished connection, whose work was then wasted. Now
accepts are batched, other roles and started handshakes go first, new workers are refused before any
computation, and workers' input yields to other connections every millisecond. The changes were not
measured one by one. A handshake's role is unknown until it ends, so other roles ask for priority with an
unauthenticated ALPN name.

A wrong guess: priority would keep pings punctual, so a coordinator could resign whenever both standbys
found it late. With 5,000 workers on a machine with a load average of 110, it resigned three times in 15 s
and no unit committed. A coordinator that uses 30% of a core now counts as busy, not slow.

`benchmarks/mass_join` then had 10,000 workers committing after 26.1, 26.5 and 27.8 s on an otherwise idle
machine, which also ran the workers. In a profile of the join, 71% of the coordinator's time was in
libcrypto. A worker makes up to three handshakes to find the active coordinator; that and session
resumption are the next things to try.

## Names

Asio resolves on one thread, so one unanswered query blocked every later connection and the exit of
`spotps status`. Each name now has a detached thread. Answers are not cached: a reused address could lead
a worker to another server.
