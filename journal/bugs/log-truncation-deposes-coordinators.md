# The log's truncation deposes every coordinator in turn

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/simulation/log_size_test.cc` (`WriterAndFollowerReplayItInBoundedSteps`, `HistoryPageEndsAtTheReplayLimit`)

If a checkpoint fell into a custom job's validation, commits stopped, and a coordinator took over every 1.2 s for ever.

**Cause:** a truncation replayed up to 32,768 commits on the event loop, whatever their size, and each commit decoded and encoded all histograms of the totals.
After 1 s a standby took over, and began the same replay.

**Fix:** one turn of the event loop handles about 4 MiB of batches at most. That applies to a truncation, a standby's replay of it, a standby's read, and a page of the history.
If a base state is too large to store, the next step continues its replay instead of starting again. A commit is merged only into the labels and slices that it has, as sorted lists.
See [the bounds of the log](../bounded-commit-log.md).

**Cost:** a base state and a history page are written for every 4 MiB that is truncated.
