# A worker crashes if it reads a small Dense module's header during the first commit

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/unit/client/pull_order_test.cc: PullOrderTest.APullIncludesTheObservedCommitsOnRequest`

`train_unit` raised `ValueError` for "other names or shapes" with identical modules. The header of a module of fewer than 12
values spans shards, and a pull returned a part of it. The fix of [the rows of zeros](dense-warm-start-zero-rows.md) covers it:
the header is compared only after a second pull, which includes the whole commit.

**Cost:** none.
