# A hung server ends the reservations of all large pushes

- **Status:** open
- **Severity:** 2
- **Area:** Servers
- **Found by:** a review of the [permits](../admission.md#permits-for-large-pushes), by reading
- **Test:** none yet
- **Known issue:** While one server hangs, large updates that wait for the other servers' memory can all be sent at once, and exhaust it. Add servers or memory, and restart them.

A worker that reports an unresponsive server loses its reservation, so that it cannot block its own backup. If every worker reports one, each permit is followed at once by the next, under the same budget.
A fix should end a reservation only for the benefit of a backup.
