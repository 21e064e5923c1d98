# `spotps cancel` cannot end a job whose snapshot exceeds etcd's request limit

- **Status:** fixed
- **Severity:** 2
- **Area:** Commit log
- **Found by:** the tester of the coordinators
- **Test:** `tests/simulation/log_size_test.cc::JobWithManyOpenUnitsIsCancelled`

With 700,000 committed units in incomplete clocks, the cancellation's snapshot exceeded 1.5 MiB, and each coordinator in
turn repeated the refused transaction. The snapshot listed every such unit.

The stored snapshot of an ended job now has no open clocks, which nothing reads. That covers a rejected job too. An
unfinished job's open units are stored as runs. The writer still repeats any refused transaction, because etcd also
refuses during an election.

**Cost:** format: an added field of the snapshot, within version 4 of the log.
