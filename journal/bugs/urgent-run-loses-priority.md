# An urgent run loses its priority if a later one is prepared first

- **Status:** fixed
- **Severity:** 3
- **Area:** Workers
- **Found by:** a unit test that failed in about 1 of 50 runs under load
- **Test:** `InputPipelineTest.AnUrgentRunStaysUrgentAfterTheLastOneIsPrepared`

The runs of an urgent range are opened concurrently, and the range was dropped once its last unit was prepared. An earlier run that was still opening then
waited for input memory like any other.

**Fix:** a range stays urgent until all its units are prepared.

**Cost:** none.
