# A non-blocking pull can return the unit's own updates, for a part of its keys

- **Status:** fixed
- **Severity:** 1
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/unit/client/pull_order_test.cc: PullOrderTest.APushWaitsForThePullsOfItsAttempt`

In about 1 unit of 200 that called `start_pull`, `update` and `start_push` before it waited, some rows had the unit's own update.
A pull has only a lower bound, and the unit's commit could reach a lagging replica before the pull was answered.

The session now holds a push until its attempt's pulls have ended. A revoked attempt cannot commit, so its push is rejected at
once.

**Cost:** a push that follows an unfinished pull starts after it. Built-in workers always wait for their pull first.
