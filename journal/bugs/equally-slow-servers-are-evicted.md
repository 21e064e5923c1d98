# Equally slow servers were evicted in turn, and the copies stopped the job

- **Status:** fixed
- **Severity:** 1
- **Area:** Servers
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/simulation/degraded_machine_test.cc::LargeCheckpointTest.EvictsNoServerOfSaturatedDisks`, `tests/unit/coordinator/share_controller_test.cc::ShareControllerTest.AFaultThatAllServersShareEvictsFew`, `tests/unit/coordinator/share_controller_test.cc::ShareControllerTest.EachEvictionThatDoesNotRaiseTheRateDoublesTheWaitAcrossFailovers`

With equally slow disks on 24 server machines, 20 evictions cut the rate from 440 to 29 units/s. The policy blamed whichever server the job waited for, which was the one that wrote a checkpoint.
Each receiver of its replicas then wrote a checkpoint too, and nothing checked that an eviction had helped.

A checkpoint now excuses a disk that is about as fast as the others, and [each eviction is a trial](../eviction-trials.md); that entry also has two failed attempts.
Nine servers on one machine, with disks of 1.1 MiB/s and checkpoints 2.5 s apart:

| | Evictions | Units/s during the checkpoints | Longest gap in commits |
|---|---|---|---|
| Before, one run | 4 | 8 | 15.2 s |
| After, three runs | 0 | 19 to 21 | 3.1 s |

The disks give about 70 units/s without checkpoints. The rest is lost because every push waits for each server's checkpoint in turn; simultaneous ones leave 45.

**Cost:** a disk that hangs during a checkpoint is evicted up to 4 s later, if the other disks are slow.
