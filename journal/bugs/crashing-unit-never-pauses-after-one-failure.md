# A unit that fails once and then kills its workers never pauses the job

- **Status:** fixed
- **Severity:** 2
- **Area:** Reassignment
- **Found by:** the tester of the core
- **Test:** `tests/unit/scheduler/failure_policy_test.cc`: `UnitThatFailsOnceAndThenKillsItsWorkersPausesTheJob`, `UnitReturnsToTheOnlyHealthyWorkerAfterFailingThereOnce`

One attempt of a unit failed, and every later one killed its worker. With replacements under new host names, 159
workers died in 170 s and the job still ran. This was a regression from the fix of `crashing-workers-pause-job`;
0.3.0 pauses after 10 crashes.

The death of a worker without commits does not count against its unit while a worker that has committed can take the
unit. The last such worker was the one where the unit had failed, which its retries avoid. So the unit went to new
workers forever, and no death counted.

A retry that needs a worker that has committed now goes to an avoided one if there is no other. The unit then commits,
fails or kills that worker too. Counting the deaths instead could blame a valid unit that had failed once on the only
healthy worker. That case hung too, and is the second test.

**Cost:** a unit may fail again on the same worker while no other preferred worker has committed. First attempts are
unaffected.
