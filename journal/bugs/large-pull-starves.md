# A large pull can wait for as long as small ones arrive

- **Status:** open
- **Severity:** 3
- **Area:** Servers
- **Found by:** a review of the [permits](../admission.md#permits-for-large-pushes), by reading
- **Test:** none yet
- **Known issue:** A pull whose reply takes over a quarter of a server's free memory can wait until other pulls stop.

Only the first reply after a measurement of the memory may exceed `ReplyBudget`, and the measurement wakes no waiting pull. A fix should answer those first.
