# The dashboard is a client of the coordinator

## Problem

The page and the metrics must work on standbys, stay readable at 800 workers, and never slow down or
endanger the coordinator, whose event loop is on every commit's path.

## Decision

One thread polls the active coordinator once a second with the request that `spotps status` sends,
and HTTP handlers read its cached answer. Viewers therefore add no load to the coordinator, a standby
needs no special code, and `train` can serve the page itself, so that it stays up while a
coordinator is killed. The cost: the charts' history is local to the serving process.

Reading the coordinator's state directly was not built. It would need a lock or a hop onto the event
loop, and a standby has no scheduler state to read.

The fleet is a grid of one cell per worker. Metrics count workers by state, because a series per
worker would grow with every replacement.

## Properties of cpp-httplib 0.11 that mattered

The server has since moved to Asio; see [dashboard-buffers-unlimited-headers](bugs/dashboard-buffers-unlimited-headers.md).

| Property | Consequence | Handling |
|---|---|---|
| It queues accepted connections without a limit | Idle connections could use up descriptors | Accepting stops at 64 |
| It sets `SO_REUSEPORT` | Two jobs could share a port, and a viewer would see either | `SO_REUSEADDR` only |

The certificate's role is checked during the handshake, so a worker's certificate never reaches the
HTTP parser.

## A wrong guess: the limit of 1,024 descriptors

By default the library uses `select`, which a coordinator with 1,000 workers would outgrow. The first
version therefore gave the HTTP threads a descriptor table of their own. The test for it then passed
with that code disabled: Debian builds the library with `poll`. The code is gone, and the test stays
to catch another build.

## A wrong guess: progress by units

The first display divided committed by total units. The ramp makes early units small, so on the main
benchmark it showed 29% and "2.4s left" after 7% of the examples, with 6.8 s to go. It now uses
examples over the planner's estimate, capped by the share of units.
