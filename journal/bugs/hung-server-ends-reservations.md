# A hung server ends the reservations of all large pushes

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** a review of the [permits](../admission.md#permits-for-large-pushes), by reading
- **Test:** `tests/unit/coordinator/stage_permits_test.cc`: `AHungServerReleasesNoWaitingPushesToTheOthers`, `AnUnresponsiveServerAffectsOnlyThePushesThatNeedIt`

A worker that reports an unresponsive server loses its reservation, so that it cannot block its own backup. If every worker reports one, each permit is followed at once by the next, under the same budget.

**Rejected:** ending a reservation only for a backup. If all other workers wait for permits, none is free to run that backup.

**Fix:** a push that needs a server which its worker reports gets no permit. A reservation ends only for such a push, after 5 s of these reports, and counts again once the server answers.
Without that delay, a push that was merely slow lost its reservation after 2 s, as a run on one overloaded core showed.

**Cost:** with space for only one push, a worker that is cut off delays the others by 7 s. A push that takes longer than that still loses its reservation.
