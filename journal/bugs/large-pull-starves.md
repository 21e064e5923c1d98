# A large pull can wait for as long as small ones arrive

- **Status:** fixed
- **Severity:** 3
- **Area:** Servers
- **Found by:** a review of the [permits](../admission.md#permits-for-large-pushes), by reading
- **Test:** `tests/unit/server/pull_service_test.cc::SmallPullsDoNotStarveOneThatExceedsTheReplyBudget`

Only the first reply after a measurement of the memory may exceed `ReplyBudget`, and the measurement woke no waiting pull.

**Fix:** each measurement starts the waiting pulls, oldest first.

**Cost:** waiting pulls are examined twice in 100 ms instead of once.
