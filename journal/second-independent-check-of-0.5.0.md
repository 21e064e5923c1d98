# An independent check of overtaking reads, dither, seekable copies and validation on workers

The check covers the changes since 906986d1, and was made apart from the work on them, at commits 98bf6d62 to 31597a50. All processes shared a machine of
32 cores with a load of 100 to 290, and the data is synthetic. [The first check](independent-check-of-0.5.0.md) lists the other promises.

## Promises and results

| Promise | Check | Result |
|---|---|---|
| A read that overtakes updates meets P1, and each row is a prefix of the commits | All 27 scenarios of `tools/check-history`, whose job has windows: 41 runs, mostly with the bound 1 | No wrong value or answer. For the limit of 10 s, see below. |
| The same, and P2, P3 and P5 | 6,200 simulation seeds, 1,900 with `--snapshots` and 5,400 with `--combined` | All pass, after a fix of the simulation (below) |
| Overtaking reads have no data race | `make test-threads`, and `tools/check-threads` with a `dcn` job | No report in spotps. Four were inside oneDNN, which is not instrumented, and is now suppressed. |
| Dithered rows have the same bits after a replay or a copy | The history's `muon` table and a new `float16` table now have `wire=int2`, and digests compare their replicas | No difference in 14 runs |
| A zone that is cut off loses no acknowledged push | `zones`, and the new `zone_returns`: cuts of 1.2 and 4 s, and returns with its own, old and empty disks | Exact with the bounds 0, 1 and 3; reassignments took at most 2.2 s |
| A warm start keeps 16-bit rows | 324 tables: 4 dimensions, 3 optimizers, each pair of storage formats, and expiry in neither job, the first or the second | Equal bits for an equal or wider format, and within one rounding otherwise; equal state |
| A corrupt snapshot is never used | A `float16` snapshot of 1,133 MiB, with a flipped bit that the submitter's sample missed | The job pauses and names the file. `--restore` takes the previous snapshot, and all 576M values are exact. |
| Each row of compressed input counts once | 12 jobs with a key for each row and about 20 faults each: killed and paused workers, killed submitters, lost, truncated and corrupt copies, and changed sources. Six were started by release 0.4.0. | Exact, once [one bug](bugs/resume-adopts-copy-of-another-file.md) was fixed |
| Validation on workers gives the figures of `evaluate` | 8 warm starts with up to 7 faults: lost workers, servers, coordinators, submitters and copies, and replaced rows. Three more have slices, weights and bad rows, with two failovers or a submitter killed before its copy. | Both models' figures agree within 1e-6, or the command exits with 1 until the rows are restored |
| The spare starts a lost unit | 5 workers with units of 15 s | 0.01 s after a kill and 0.8 s after a silence; exact sums |

Six more histories and 2,000 more seeds passed at 0ec82a66, after the renames in `src`.

Not checked: permits beyond their unit tests and the scenarios with large updates, the whole of `tools/check_mutations.py`, and a real loss of power.

## Planted violations

| Violation | Caught by |
|---|---|
| A read overtakes whatever its bound is | Simulation seed 1 |
| It ignores the required clock | Seed 1 |
| It ignores the reader's own commit | Seed 29, and 504 reads of one history |
| A batch counts as swept once it is queued | Seed 1 |
| `run_overtaking_read` reads a member without the mutex | Nothing at first: no job under ThreadSanitizer had windows |

The second and third are now in `tools/check_mutations.py`. `threaded_server_test` has a variant with windows, which made 2,316 overtaking reads and reports the fifth.
It also requires that all rows of a table in one shard are those of one prefix.

## Finds

**A copy behind a slow link stops commits.** The tests of shared links read their copies from a local disk, and so did not use the link. With the copies in the bucket, the job
[misses the limit](bugs/takeover-slow-beside-later-files.md).

**`simulate --combined` lost more disks than P3 allows,** and 4 of 2,500 seeds then never ended. In 28,882, 28,886 and 28,914 it asked the last term's coordinator, which had restarted.
A standby counts no under-replicated shards, so a zone was lost before redundancy was confirmed. In 32,830 it erased both disks of a formerly lost zone again, when they had
the only current replicas. It now asks only an active coordinator, and waits for redundancy after a zone's loss. The limit and the checks are unchanged.

**`large_updates` missed the limit of 10 s,** with 38.6 s at a load of about 240. Its servers are killed every 4.1 s, and [their replays](bugs/interrupted-replay-starts-again.md) took longer. The same seed took 2.0 s at a load of about 70.

**A hung unit took 22.6 s to replace** among units that sleep for 15 s. Nothing tells it from them until it is late. The guarantees named only a thread that uses the CPU, and now name both.

**A change of `--validation` before its deferred copy exists** fails the command only after the training. The manual now says so.

## Tests that were changed

The verdicts are model-labelled, and by reading unless they say otherwise.

| Test | Verdict |
|---|---|
| The tests of shared links in `test_reassignment.py` | **Weaker** at 98bf6d62, as above. `test_takeover_of_a_copy_on_a_shared_link_commits_in_time` adds the case, and also limits the first commit. |
| `test_lost_reader_of_a_long_object_is_replaced_in_time`, `test_lost_shuffled_unit_of_a_long_object_starts_in_time` | Stricter with a shared `--output`, where three expected failures pass. Without one, gzip has become an expected failure: a regression of the product, which is [recorded](bugs/remote-gzip-reread-from-start.md). |
| The two tests of standbys, and the unit tests of seek points and standby hints | Deleted with their code. Their replacements keep the 10 s and the 0.7, and compare the rows of every position. |
| `test_splits.py` | The earlier limits still hold without the copy. |
| `ModeratePacketLossDoesNotHoldTheFleet`, `test_deep_model_meets_quality_target_under_delay` | Their limits are unchanged, but both were strict expected failures, and now accept either outcome. |
| `share_controller_test` | Slightly weaker: evictions get 0.5 s without commits before the same limits, and an equal stall ends after 5 s instead of 1 s. The rates of `DegradedMachineTest` are unchanged. |
| `ALeaderWithoutStandbysResignsIfTheJobWaitsForAServer` | Stricter: the resignation and a recovery after it share the 10 s. |
| `faulty_workers_test` | Stricter: two expected failures pass, and a lost unit must start in 5 s, where it had to be queued in 10 s. |
| `stage_permits_test`, `test_credentials.py`, `test_schema_file.py`, `dcn_test`, `slice_test`, `features_test` | As strict, with more cases. |
| `ALeadingFeatureIsNotTakenForAWeightedLabel` | It follows a new refusal of the product, and checks the same keys after it. |
| The scenario `restores`; the tests whose `xfail` was removed | Stricter. |
