# A restart or a lost disk stops commits if the servers share a saturated disk

- **Status:** open
- **Severity:** 2
- **Area:** Servers
- **Found by:** [the measurements of paced checkpoints](../transfer-rates.md#pacing-the-checkpoints-of-new-replicas)
- **Test:** `tests/simulation/degraded_machine_test.cc::SaturatedDiskTest.RestartOnASharedDiskStopsCommitsForAtMostTwoSeconds` (long; expected to fail)
- **Known issue:** On a saturated disk that servers share, a restart or a lost disk can stop commits for over 2 s, once for 17 s.

Four servers held 5 billion parameters on one disk, in `benchmarks/scarce_resources --bfloat16 --rows 78125000 --keys-per-unit 25000 --workers 12 --disk-mib 12182 --faults restart lost-disk`.
Six restarts had gaps of 1.3 to 2.8 s, with or without pacing. The only lost disk, without pacing, had one of 16.6 s.

A restart reads up to 12 GB from the disk that the other servers' WALs use, and those reads are not paced. For the 16.6 s, we suspect the discards after the benchmark deletes that server's files, but did not confirm that.

The test simulates six servers whose writes wait in one queue, at a tenth of the speed that the job would use. Its longest gap is 0.4 s without a fault, 5.5 s after a restart, and 5.7 s after a restart without the files.
The simulated disk charges nothing for reads or deletions, so writes alone cause these gaps, and the test does not cover the two suspected causes.
