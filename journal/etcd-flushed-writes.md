# Following every etcd write with a second one

## Problem

`--force-new-cluster` keeps only the entries below a member's stored commit index, which is synced with the
next entry. [Trial elections](etcd-public-interfaces.md) reached the rest. They hung for 84 s when the seed lost
its disk during one, took a reassignment to 18 s on busy cores, and needed the operator after a change of
addresses. That entry had rejected a second write (a flush) unmeasured, because it "doubles the latency".

## Design

The log writer sends provisional transactions, and reveals a batch when the next one has applied. Under load
that is the next batch; otherwise it is a write of the tail key. If a recovery undoes the last transaction,
the writer sends it again. The store flushes every other result itself, reads included, so no standby caches
a batch that can be undone. The simulation's store now undoes provisional transactions.

A recovery compares (seed term, revision) and copies the keys of the highest. Addresses and certificates
play no part. A leaderless member now stops as soon as half of the voters report that they have stopped,
not after 3 s.

1. A flushed write is below the stored commit index on two disks, of which one is intact.
2. A write flushes its predecessors only if its leader had committed an entry of its own term before. A
   connection has seen that term in an earlier response, or it flushes explicitly.
3. etcd refuses a learner's directory. If a promotion lies between a write and its flush, the flush can count
   the vote of a member whose stored state is still a learner's. So a member writes "joining" before its
   promotion, and a request that sees this flushes once more. This was found by reading; no test produces it.
4. Seed terms are [unchanged](etcd-membership.md).

## Directories of earlier releases

Their last write has no successor. Keeping the trials for them would keep both faults, so the WAL editor of
0.1.0 returned as a migration. It runs on a copy, only for directories of 0.1.0 and 0.2.0, and such logs are
compared in Raft's order. It takes most of the lines that the trials freed. A coordinator of 0.2.0 flushes
every write once a voter key is not a number, so the first new member's key ends the need for the migration.

## Measurements

An idle 32-core EPYC machine, alternating, with eight runs of the first row and four of the others; median
(range) in seconds. The first runs of most settings were the slowest. "Rounds" is the training time of
`train --model integer --clocks 150 --partitions 16 --staleness 0 --workers 8 --servers 3`, which is bound by latency.

| Setting | `benchmarks/main_job` | Rounds |
|---|---|---|
| Trial elections (`f651ca8`) | 5.20 (4.91-6.04) | 1.15 (1.04-1.36) |
| Flushes, sent to etcd's leader (chosen) | 4.87 (4.57-6.42) | 1.14 (1.12-1.65) |
| That, with `GOMAXPROCS=1` and `GOGC=400` for etcd (`390f3db`) | 4.98 (4.84-6.24) | 1.22 (1.19-1.81) |
| The third row through any member | 5.36 (5.03-5.64) | 1.44 (1.29-1.66) |
| The third row without [commit groups](commit-groups.md) | 5.20 (4.82-5.40) | 1.24 (1.22-1.42) |

The main job's differences are within its noise. A flush costs a round about 1.5 ms, and writing to etcd's
leader instead of the nearest member wins that back. One Go thread had saved 4% of the CPU time in a
prototype. Here it saved none (55.9 against 54.7 s), and made rounds slower in four runs of four.

The membership tests pass with etcd 3.4.23, 3.5.16 and 3.5.30. Neither Debian nor conda-forge has 3.6. Its
response header takes the term from the same call, and its [flags and permissions](external-contracts.md) fit.
