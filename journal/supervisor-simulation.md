# Running etcd's supervisor in the simulation

## Problem

The supervisor decides which disk may vote and which log survives an outage. It was blocking code that called sockets, files and processes itself, so only tests on real
processes ran it: 139 tests in 7.5 minutes, most with one scripted sequence of faults.

## Options

| Option | Assessment |
|---|---|
| One function from observations to actions, with a state for each wait | Every call of a join and a bootstrap can block and fail, so each would become a state. That rewrites the code that guards the log. Not built. |
| Coroutines | The same control flow, but every function and error macro changes, and so do the records' functions that the store shares. Not built. |
| **Phases in one class, and all I/O through an interface (chosen)** | The logic moves unchanged. The simulation needs a stack for each thread. |

`MemberSupervisor` has six phases. Within a phase it still makes blocking calls, all through `MemberHost`. `src/etcd/supervisor/` has the decisions, and a layout test
keeps clocks, threads, sockets and POSIX files out of it. `src/etcd/host/` has the processes and the port. The change added 337 lines to `src/`.

The simulation replaces etcd at its gRPC channel, so the membership records, the import, the member directories and the store's flushes are production code too. Its Raft keeps what
the supervisor exists for: a member votes with whatever its disk has, the commit index is synced only with later entries, and a pending membership change drops another.
It omits snapshots, compaction, the temporary first leader, version errors, the logs of earlier releases, and reused addresses. An election is atomic. The operator is
a model that sends the declaration of `spotps recover`; that command's own checks do not run.

## Results

`simulate --membership --count 4000` passes: 518 simulated hours and 208,392 faults. They include 9,563 old, 6,633 empty and 2,836 corrupt disks, 2,893 lost machines,
2,942 losses of two disks and 1,487 of three. A seed takes about 0.25 CPU seconds on a loaded machine, with a flat profile.

It found no lost write. It found one wait that needs an operator although no disk was lost, in 6 of the 4,000 seeds, first in seed 1149. During the very first start,
one joining coordinator dies, and the other loses power before it has stored its promotion. The first member's log has no keys, but it has the records of two joins, so it cannot exclude
that those two have acknowledged writes and lost their disks. It names `spotps recover`, which loses nothing there. Ignoring a revoked record would end the wait, but a revoked learner can
still be promoted. The rule was left alone, and the simulated operator now runs the command if no write was ever acknowledged.

Of 18 mutations, 13 are caught within 1,000 seeds: 12 by seed 25, and a dead learner that is never removed by seed 384. These are in `tools/check_mutations.py`. The other five are not:

| Mutation that 1,000 seeds miss | What it probably needs | Test on real processes for that rule |
|---|---|---|
| A peer accepts a proposal although it runs again | Two coordinators that choose different first members | None |
| A proposal's term is not stored | Two abandoned bootstraps on a disk that is then absent, and returns | `test_abandoned_seed_does_not_outrank_later_writes` |
| A superseded single voter is joined | A machine that runs although it was declared lost, which is no simulated fault | `test_superseded_seed_is_not_joined` |
| A write is flushed once while a member joins | An acknowledgement just after a promotion, then an outage and the loss of the leader's disk | None |
| A learner is removed without its revocation | A promotion between the listing and the removal, then a write and a lost disk | `test_revoked_learner_never_registers_although_it_is_promoted` |

Repeating the previous fault at the same step of a start, to leave disks that disagree, was expected to catch the second. It did not.

## Returning disks

The same work [ended the loss](bugs/three-empty-disks-start-a-new-cluster.md) of three disks that return one at a time. Limiting the refusal to a disk with the same
`--coordinators` would have let other foreign disks join as before. It was rejected as a second rule: such a disk may be the one that its own cluster needs.
