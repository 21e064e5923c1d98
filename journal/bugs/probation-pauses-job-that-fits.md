# The job paused with "the model does not fit" while a live, empty server was on probation

- **Status:** fixed
- **Severity:** 2
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/unit/coordinator/share_controller_test.cc::ShareControllerTest.AProbationEndsWhenRoomIsNeededUnlessTheServerStalls`

One of three servers crashed twice, and the other two filled up. Its return ended the wait for a lost server, but its share stayed 0 for longer than the 5 s after which the job pauses.

Once a shortage of memory or disk space has lasted for 1 s, every server that has been healthy for 1 s gets its whole share. The same job then finishes with exact sums.

**Cost:** a slow server returns early if the job needs its room.
