# Loosened and changed tests

A model that wrote neither the tests nor the fixes made these checks, on 4 cores of a loaded machine.

## Tests that were loosened before 0.3.0

| Test | Change | Verdict |
|---|---|---|
| `test_week.py` | The bad night went from shuffled labels, which were published, to half-shuffled ones (87529ab), and then to lost clicks (0db37b9). | **Restored.** All three are rejected: they lose 0.65, 0.19 and 0.66 of the gain, and the limit is 0.1. The first needed [a fix](bugs/known-K9-shuffled-labels-published.md). |
| `RecordCodecTest.StoresOnlyTheDifferencesOfAscendingHashes` | 9.3 to 9.5 bytes per row (9465b3c) | **Kept: the old limit was wrong.** The codec that it was written for (95d1a6d) takes 9.325 bytes, as does today's, and no document promises a figure. Without differences the rows take 9.96 bytes, which exceeds the new limit. |
| `SplitsTest.RetryOfALostPartDoesNotTakeTheRestOfItsSplit` | Another fleet, other faults, and 1,000 units instead of 200 (bf453d6) | **Stricter, and restored too.** Without the condition on retries in `find_read_end`, the new version fails with reads of up to 6,000 units, and the old one passes. The old one is back as `ReadsStayShortWhileHalfOfTheFleetHangsOrIsSilent`. |
| `SplitsTest.AbortedRunPrecedesOlderUnitsThatNeverStarted` | Twice the splits (38bc391); then twice the time, and no CPU use (90769cf) | **Restored** as `AbortedRunPrecedesOlderUnitsOnAWorkerWhoseCpuIsBusy`: two splits in 60 s, and four in 120 s, since four are 80 s of work for the one remaining worker. Both tests fail without `find_aborted_run` (39.8 s against 7), and without the report of each range's first run (27.1 s). |
| `test_warm_start.py`, the backup of a load unit | A stalled read became a slow one (a4c3bf5) | **Restored** beside it, with the same assertions. The original passed 9 of 9 runs, but its backup races with the read's retry after 0.4 s. So the retries now stall too, until there is a backup. |
| `test_parquet_metadata_is_not_held_once_for_each_thread` | No zstd (23341da) | **Restored.** It passes with and without zstd, within the same limits. |
| `test_deepfm_learns_through_revocations` | A case that requires 0.77 of the gain, not 0.9 (cfe3158) | **Kept: it was an addition.** The two earlier workloads still require 0.9. Sequential training is [recorded](dense-optimizer.md) at 0.83 on the third. With the rate from before d00f5ea it fails, at 0.72. |
| `large_updates` of `tools/check-history` | Half the clocks | **Restored,** with faults for 105 s instead of 36, so that they cover the job. All three bounds pass, with 287 faults; the longest stall was 2.9 s. |
| `overlaps` of `tools/check-history` | Checks no times | **Kept, by reading.** Its faults remove the quorum, without which nothing can commit. `overlaps_with_quorum` checks the times, and the rest is [an open bug](bugs/known-overlapping-faults.md) with its own test. |
| `test_etcd_that_dies_alone_is_replaced` | Pauses the coordinator | **Kept, by reading.** The old test also required a new member ID where the member's log may rightly seed the cluster. `test_etcd_that_dies_under_a_running_coordinator_loses_no_write` has the old order with every other assertion. |
| The simulation's `is_exit_expected` | Accepts a worker's exit at a pause for a full disk | **Kept, by reading.** That exit is documented. It is accepted only with disks below 64 KiB and a reason that names the disk space, where the pause itself was already accepted. |
| `test_case_3_next_coordinator_acknowledges_a_durable_commit` | Tries 10 times | **Kept, by reading.** It repeats the fault until one falls between a commit and its reply. No assertion is retried: the final model and the absence of unknown outcomes cover all tries. |

## Tests that changed since 0.3.0

Every removed or altered line under `tests/` and `tools/` was read, from ff7886e to 0135c65.

| Test | Change | Verdict |
|---|---|---|
| `test_membership_port_serves_only_coordinators_and_operators` | A wrong role may receive exactly its refusal | **Was weaker:** a foreign authority's certificate could receive it too. Those again must get no frame. |
| `test_documented_s3_responses` | A 403 for a key that a listing shows to be absent gives "no file matches" | The old case asserted the bug. A new one keeps the 403 where the listing is denied too. |
| `test_workers_wait_until_submit_converts_the_job[0.2.0]` | The archive `custom` instead of `warm-start` | The old case asserted [the bug](bugs/next-night-publishes-previous-custom-job.md): it now fails with that refusal. A half-loaded warm start is still converted by `train` for both releases, but by `submit` only for 0.1.0. |
| `CheckpointTest.OverwritesAReplacedFileAndRefusesItsOldRecords` | 800 rows instead of 10 | With 10 it asserted that the file does not shrink, which was the bug. With 800 old records still follow the new ones, and `ReusedFileShrinksToItsRows` has the small case. |
| `ServerNodeTest.ExportRemovesTheJobsFilesAndKeepsThoseOfUnknownJobs`, the simulation's check of deleted files | Allow the new file `ended-jobs` | As strict |
| `ModelTest`, `ShardExportTest` | `kValueNotFinite` instead of `kFailedPrecondition` | Stricter |
| `test_custom_job_admits_keys_by_their_occurrences_in_the_input` (after 0135c65) | Its worker called a method that does not exist | The same assertion. It now fails on 0.3.0 for its bug. |
| `test_lost_reader_of_a_long_gzip_object_is_replaced_in_time[time]` (after 0135c65) | 200 MB instead of 21, which is below one seek interval | As strict, with exact counts. It fails on 0.3.0. |
| `test_reports_belong_to_the_published_job`, `test_stale_copy_of_a_sampled_file_is_not_trained_on`, `ASampledFileNeedsItsModificationTime` (after 0135c65) | Follow their fixes | At least as strict |
| `SeededSplitsTest` | One test for each seed | The same 200 seeds, faults and limits |
| Simulation seeds | Every second 2,000 also draw swapped addresses and wrong names | The same checks. Seeds 1 to 2,000 draw as before, and CI adds 2,001 to 2,500. |
| `test_week.py` | More bad nights | Stricter. Later nights draw other rows from the same generator. |
| `FleetSimulation`, `SimulatedNetwork`, `SimulatedStore`, `CoordinatorGroup`, `StorageServer`, the preloaded disk and DNS faults, the wire fuzzer, the upgrade fixtures | New faults, options and cases | The defaults are equivalent, except that `CoordinatorGroup` now passes `--advertise`, and a completed upload has a body, as in S3 |
| `PlacementTest`, `JobStateTest`, `EtcdTest`, `LoadUnitsTest`, `WindowedRow`, `ServerFixture`, the protocol version in `test_credentials.py` | Follow changed interfaces and formats | The same assertions |

A model that wrote none of these changes read every removed or altered line from 0135c65 to c3973a5. Most only remove the mark of an
expected failure, or add cases.

| Test | Change | Verdict |
|---|---|---|
| `test_worker_lost_with_the_quorum_is_replaced_in_time_and_counted` | 10 s from the quorum's return, not from the fault | The old limit could not be met: nothing commits without a quorum. The new one was 30 s before. |
| `test_failover_does_not_restart_the_outage_timeout` | Compares the logged failure time across the failover, instead of a pause within 15 s | As strict: a restarted timeout reports less than the logged time. |
| `test_reports_belong_to_the_published_job` | Checks the store while the loser's next request is held, instead of killing it | Stricter: every case now checks both states. |
| `test_copy_that_differs_outside_the_samples_is_not_trained_on` | Requires exit status 4 and the message | Stricter |
| `benchmarks/failover.py` | 10^8 units in all, not 10^9 clocks | The job still outlasts the run. The former one is now refused, since its history cannot fit etcd. |

Testers who wrote none of them read the changes from c3973a5 to f13b4af. These were not simply as strict or stricter:

| Test | Change | Verdict |
|---|---|---|
| `test_new_server_joins_at_the_former_address_of_another` | 120 s instead of 15 | **Was weaker.** Restored. |
| The loop that never pushes | No 5 s timer | **Was weaker.** Restored. |
| `test_lost_reader_of_a_long_object_is_replaced_in_time` | The zstd case waited for a standby | **Was weaker,** and hid an open bug. Restored as an expected failure. |
| `test_lost_shuffled_unit_of_a_long_object_starts_in_time` | Replaces a test that could never pass, but checked only the first commit | **Was weaker.** It has the former case again, which is expected to fail. |
| `test_scan_with_little_memory_fetches_small_row_groups_whole` | Two workers instead of one | Both cases now run. |
| The list that is joined by a character of its elements | `Predictor`'s assertion is expected to fail | **Weaker,** and a known issue: the check by cell refused legal input, and was undone. |
| `test_pause_names_a_malformed_row_without_reading_earlier_rows` | Denies the first 50 MiB, not every read | **Weaker, and kept:** the command now reads the rows of the one commit. |
| The quorum test | Waits for a checkpoint before its fault | The same assertions. The figures are promised only from a checkpoint on. |
| Seed selection with one corrupt log; empty option values | The opposite expectation | The old ones asserted the bugs. |
| The embedding's placeholder; the omitted `label_sum`; a server's exit after its credentials are replaced | No check of the state's keys; a tolerance of 0.01; no limit of 30 s | **Were weaker.** Restored, the first with the placeholder's key. |
| `test_stopped_worker_gets_no_unit_blamed_for_a_hang` | A longer timeout and longer waits | As strict: it outlasts the deferral that follows a rejoin. |
| `HungWorkerPausesNoJobWhileAnotherWaitsInAPush` | The waiting worker has committed before | Narrower, like the rule. The other case asserted a bug, and has its own test. |

Other testers read the changes from f13b4af on:

| Test | Change | Verdict |
|---|---|---|
| `test_embedding_is_trained_only_while_it_requires_gradients` | Frozen rows must be stored unchanged, not absent | As strict. The old expectation was a bug. |
| `test_stale_log_does_not_replace_two_unmounted_disks`, an expected failure | Replaced by `test_unmounted_disks.py`, since it required a wait that breaks unattended recovery | **Weaker:** it checks commits, but not other writes. That gap is [a known issue](bugs/returning-disks-with-equal-work-lose-job.md) with its own test. |
| A server's exit after its credentials are replaced | The server had a job | **Was weaker.** Both cases now run. |
| `test_scaling_a_real_column_does_not_change_the_loss` | The scale 1e-12 is expected to fail, and 1e-8 is added | **Weaker,** and [a known issue](bugs/small-values-are-not-learnt.md): that part of the fix ruined other models, and was undone. |

Others read the changes from c89272b to 3021573:

| Test | Change | Verdict |
|---|---|---|
| `FirstGapBetweenUnitsIsNoStall`, an expected failure | Allows the three reassignments that occur before any gap, and no others | **Was weaker.** It allows none again: the three reads still move, but count as slow, not as stalled. |
| `test_two_coordinators_continue_if_the_third_dies_during_log_comparison`, an expected failure | They must continue only if the third's log is not longer | **Weaker, and kept:** continuing would discard commits. |
| Five tests of an embedding's gradients | Cases that look like a compressed gradient may push a discarded pass, or are expected to fail | **Weaker,** and [a known issue](bugs/zero-grad-keeps-failed-backward.md): the exact rule lost gradients that 0.3.0 pushes. |
| `test_duration_has_one_key_in_files_with_different_units`, an expected failure | Compares under one model | Narrower. Another test requires the refusal of separate conversions. |
| The test for libstdc++ 11, an expected failure | Checks the bundled package | Narrower: the wheel is what failed. |
| `test_gradients_can_be_deep_copied` | Some elements are nonzero, and all are unchanged | One reviewer found it stricter, and one weaker. |
| `test_predict_sorts_an_expanded_pattern` | The opposite expectation | [A planning decision](bugs/predict-reorders-named-files.md), since replaced by a refusal |
| The checker's changed object; the sealed job without validation; servers on unmounted disks | An earlier change; the copy is deleted too; a wait for their start | As strict |

Others read the changes from 6a26d0f to 50f9e9c:

| Test | Change | Verdict |
|---|---|---|
| `test_job_of_release_0_3_keeps_its_bits`, `test_upgrade.py` | Omit new archives, which have their own tests | As strict |
| The drain in a withdrawn branch, an expected failure | Became `test_job_continues_when_disks_return_after_drains`, which restarts servers whose drain was refused | **Weaker:** it passes without the fix. The old one failed for another reason than the bug. Two other tests cover the fix. |
| `test_job_resumes_without_an_exited_server_that_has_no_replica`, an expected failure | Requires one exit with 4 first | [Deliberate](bugs/exited-server-pauses-every-resume.md) |
| `test_column_without_values_gains_the_unit_of_a_warm_start` | More variants | As strict |

`test_server_is_ready_only_while_every_shard_is_replicated` once paused a server before the job's first shard map, which [now waits for a heartbeat](bugs/first-map-on-dead-servers.md),
so no shard existed. It now waits for a commit first; a reviewer found it as strict.

One tester also read every change since ff7886e to `splits_test.cc`, `file_conversion_test.cc`, `etcd_store_test.cc`, `degraded_machine_test.cc`, `row_kernel_test.cc`,
`reader_faults.py` and `split_sequence.py`, and found each as strict.

## Tests of the automatic recovery from one coordinator disk

Commits e0e091f5 to 37f9f244 replaced that recovery by a wait. A model that wrote none of them compared each changed test with its earlier version.
W is `test_no_command_or_server_changes_anything_beside_two_empty_disks`: the servers' files stay byte-identical, four commands exit with 1 and name the remedy, and every acknowledged commit survives.

| Earlier test | Change | Verdict |
|---|---|---|
| `test_returning_disks_restore_every_acknowledged_commit` | No server exits, and the same submitter finishes | Stricter. The assertions on the exits and the pause moved, unchanged, to `test_job_pauses_after_recover_if_the_servers_have_later_commits`. |
| `test_commits_survive_a_start_without_any_disk_that_has_seen_them`, an expected failure | Nothing commits during the wait, and the servers' latest disks return too | As strict. The old one deleted the only slices of the commits that it required. |
| `test_servers_may_have_been_on_the_unmounted_disks_too` | Waits for the servers' start, not their registration | As strict: nothing can register. |
| `test_returning_disks_are_retained_and_do_not_undo_a_cancellation`, `test_returning_log_that_is_not_longer_stops_no_member` | After `recover` | As strict |
| `test_returning_disks_without_more_commits_let_the_job_continue`, `test_returning_disk_of_an_earlier_release_is_compared` | The helper expects the wait | As strict |
| `test_checkpoints_in_a_withdrawn_branch_stay_valid`, `test_stale_server_that_syncs_every_shard_does_not_make_the_branch_final`, `test_later_checkpoints_contradict_a_branch_that_lacks_their_server`, `test_branch_that_moves_every_replica_keeps_the_files_of_the_returning_log`, `test_job_continues_when_disks_return_after_drains`, `test_job_needs_no_server_that_a_provisional_branch_has_drained` | W | As strict. Each required that an action in a branch does no harm, and W requires that there is no action. |
| `test_drain_in_a_provisional_branch_completes_with_the_first_commit` | W, and a drain after `recover` | As strict |
| `test_job_resumes_without_an_exited_server_that_has_no_replica` | After `recover`; a WAL contradicts the log, not a checkpoint | As strict |
| `test_recover_succeeds_although_it_withdraws_a_branch` | Became `test_recover_loses_nothing_once_one_disk_has_returned` | **Was weaker:** no coordinator restarted during `recover`, which the command still tolerates. **Restored** as `test_recover_succeeds_although_a_remaining_coordinator_restarts`. |
| `test_coordinator_with_more_commits_may_die_during_log_comparison` | Killed during its inspection | As strict |
| `test_repeated_command_does_not_discard_the_job_on_returning_disks` | Finishes the job and checks each acknowledged attempt, with one or two returning disks | Stricter |
| `test_new_job_pauses_while_servers_have_a_job_that_the_log_lacks` | The previous test | As strict: no new job can start. No test submits after `recover` from a log without the job. |
| `test_two_empty_disks_do_not_bootstrap_a_second_cluster`, `test_stale_log_does_not_replace_two_damaged_logs`, `test_recover_restores_the_quorum_without_a_lost_machine` | Assert the wait or the refusal first; the last two have a second case | Stricter |
| `test_seed_has_the_earliest_etcd_version`, `test_recovery_uses_the_version_of_the_installed_etcd` | After `recover` | As strict |
| `test_recover_removes_the_learner_of_a_lost_machine` | Needs no command, and checks the revoked record and the machine's return | Stricter |
| The two expected failures for a dead and a failing learner | Must pass | Stricter |
| Three tests that match log messages | The new wording | As strict |
| Two `SelectSeedTest`s of withdrawals; `WorkHashChangesWithEachLoadUnit` | Deleted with their code. `BranchOfRelease040DoesNotSupersedeALongerLog` covers stored branches. | As strict |
| `RecoveryWithoutACoordinatorAcceptsACorruptLog`, and two rows with corrupt logs | `CheckLogMajorityTest`, with all 16 pairs of disk states | Stricter: one declaration no longer covers two logs. |
| `SoleVoterIsAMajorityUntilALaterBootstrapIsAccepted`, a new test | | **It required too little:** [a copy of such a disk](coordinator-disk-check.md) recovered by itself. It now concerns only a log without keys. |

## Mutations

Each of the 29 mutations of `tools/check_mutations.py` was built, and was caught within 2,617 seeds; the unchanged code passed
seeds 1 to 4,000. One, of an open window, no longer compiled, which ended the tool; it is corrected.

## Changes that testers of 0.5.0 made, and the rate meter's test

An independent review, by reading. The verdicts are model-labelled.

| Test | Verdict |
|---|---|
| `test_resume_that_ignores_a_late_file_can_be_repeated`, and its counterpart for a job of 0.4.0 | Right, and as strict. A repeated command on the same input exits with 0, as documented; both still require 1 for any other input. |
| `test_warm_start_survives_a_change_of_units` | Weaker than its first version, and equal to 0.4.0's behaviour. A larger unit is now rejected, and a smaller one is [a known issue](bugs/changed-unit-is-not-relearnt.md). |
| `AKeyThatBecomesListedIsResetOnlyFarBeyondATinyLimit` | As strict for the narrower rule. It also asserts that an ordinary key is not reset. |
| `IsSteadyHoweverCommitsAreSpreadAndZeroAfterAStall` | Broader, with 20 patterns of commits instead of one, but looser on that one: 2.5% instead of 0.25%, and one burst later. |

## Changes in ef836f56, 61b9dfb6 and 906986d1

An independent review, by reading. The verdicts are model-labelled.

| Test | Verdict |
|---|---|
| `TheCycleFollowsTheCostOfCheckpointsAndBoundsTheReplay` | Stricter: two cases are added, whose values follow from the documented formula, and the four earlier ones are unchanged. |
| `test_revoked_learner_never_registers_although_it_is_promoted` | As strict. It now also requires the learner's record. A revocation without a record is the subject of the test before it. |
| `test_status_names_the_limit_that_leaves_workers_idle` | As strict. It checks the same advice on the fleet that it starts. With one worker, "Fewer workers would do" would have been wrong. |
| `LargePushesTakeTurns` | As strict. The slice is still over half of the limit, so two still do not fit, and every assertion is unchanged. |

## Server health, the spare and seekable copies

An independent review, by reading and by runs. The verdicts are model-labelled.

| Test | Verdict |
|---|---|
| `ModeratePacketLossDoesNotHoldTheFleet` | **Weaker:** with its skip it could not fail. It kept 72% to 86% in 13 seeds, so it is a strict expected failure again. |
| `TheLossOfAZoneCostsAFailoverAndItsShareOfTheRate` | **Weaker:** its limit was lowered after a run. It is 0.55 again, and 13 seeds kept 57% to 62%. |
| `ALeaderWithoutStandbysResignsIfTheJobWaitsForAServer` | Stricter: the recovery must follow the resignation, within the same 10 s. |
| `share_controller_test` | As strict from the workers' report, which on a cluster follows the stall too. The case of stalled disks has 5 s instead of 1 s, because the earlier one set a stall's age to 5 s. The limits of `DegradedMachineTest` are unchanged. |
| The scenario `restores` | Stricter: it checked no progress before. Faults between a snapshot and the loss of the disks stay unchecked. |
| `SpareStartsALostUnitInTimeWhileTheOthersComputeLongUnits` | Stricter: a start within 5 s instead of an owner within 10 s. Its second kill now has a new worker, which is a stated limit. **Its input had no splits,** which hid [a bug](bugs/no-spare-with-splits.md). |
| `stage_permits_test` | As strict: a report of 5 s replaces the direct call, no assertion changed, and three cases are new. |
| `FleetSimulation`'s workers | As strict, and closer to the product, whose `UnitRequests` they now run. |
| The tests of a shared link | **Weaker:** the workers read nothing over the link, and one expected failure passed for that reason. Each now runs with a copy of the file's size behind the link, and with 0.4.0's workload and no copy. The compute time is gone. [Seven of the 16 fail.](bugs/takeover-slow-beside-later-files.md) |
| `test_seekable_copies.py` | As strict. The lost reader's test blocks the whole file instead of its first quarter, and the slow reader's counts the bytes on its link. |
| `test_splits.py` | As strict: both tests keep their limits on the streamed path, and one adds the copy. |
| `test_credentials.py` | As strict. The new role is admitted only to the status and the dashboard, and every other request is tried with it. |

These trials on real processes ended with exact sums. Each is one run on a loaded machine.

| Trial | Result |
|---|---|
| A zone stops for 1, 1.5, 2 and 3 s, with and without the active coordinator | Commits stop for at most 2.6 s. After its third stall within 15 s, a zone holds no replicas for about 70 s. |
| A zone's three servers are killed, or stopped, 0.9 s apart | 0.8 and 2.9 s; no other server is lost |
| The active coordinator is killed 0.6 or 1.3 s after a disk hangs | 5.0 s; the eviction outlasts a second failover |
| A server stops during pushes of 40 MB from six workers | 2.9 s; no other server fails |
| Copies: on MinIO in 8 parts, of 140 files, on a disk that is or becomes full, and after a restore with and without them | No copy is left. A full disk gives a warning, and the file is streamed. |
| CPU overload, and custom programs with four workers | [Two](bugs/overloaded-leaders-resign-in-turn.md) [bugs](bugs/first-spare-blocks-programs.md) |

## Changes from 0474c31a to fd647d72

An independent review, by reading; the first row also by runs. The verdicts are model-labelled.

| Test | Verdict |
|---|---|
| `test_errors_are_within_half_a_step_on_every_shard` | **Looser, and necessary:** 0.502 steps instead of 0.501. The fraction that [removes the bias](bugs/int2-wire-is-biased.md) raises the exact bound from 0.5 to 0.5 + 1/512 = 0.50195. On the test's updates, the largest error went from 0.499999 to 0.50186, and 95 of 400,000 exceed 0.501. The margin above the exact bound is smaller than before. |
| `ExtremeValuesAffectOnlyTheirGroup` | As strict. It required the clamp, which was the bug; it now checks both sides of the limit. |
| `test_buffers_are_read_as_of_one_commit` | Stricter: two buffers, two row widths, and one value for all |
| `test_layers_are_pulled_exactly_and_learn_alike_from_8_bit_gradients`, `test_runs_of_a_large_job_have_each_row_once` | Stricter: pulls must be exact, and the pushes must still be rounded |
| The random sequences of `test_row_gradients.py`; `test_selected_inputs_get_the_gradient_of_a_lookup_before_growth` | Stricter: three more operations run with growth, and the expected failure must pass |
| `test_operations_that_would_lose_a_gradient_raise` | As strict. The two removed refusals must now equal PyTorch in the sequences. The early penalty still raises, with another message. |
| `test_pass_that_misses_all_lookups_gives_a_warning` | Deleted with the warning. Its pass must now yield the gradient. |
| `test_lookups_read_the_parameter` | As strict. It undoes its change, whose refusal has its own test. |
| `TheClientRefusesWhatCannotBeQuantized` | As strict. A repeated key is now summed, which `test_updates_of_a_key_are_summed_whatever_their_bit_counts` checks. |
| `ValuesWithoutGradientsDoNotChange` | Narrower, like the rule: `adam` runs with rule version 2. For version 3, `AdamDecaysEveryValueOfAParameterWithAGradient` requires that a bias without a gradient stays. |
| `--model integer --dense-rows`, the workload of fault tests | **Narrower:** a run of several units now pushes float32, so only single units push 4 bits. The sums are as exact. A run's quantized sum could not be checked exactly. |
| `test_job_continues_after_kills_during_recovery`, `test_slow_etcd_member_loses_the_raft_leadership` | As strict: `etcdctl` only gains its TLS options |
| `test_custom_job_is_restored_only_unchanged`, `test_open_windows_and_unadmitted_keys_are_restored` | As strict. They pass `--restore` where a restore is expected, and no assertion changed. |
| The simulation's restores | As strict. The separate cancellation went with its code, and the replacement is now checked. Stopped workers restart after the submission instead of before it. |

The reviewer then changed two of these tests, [with a fix](bugs/skipped-batches-hide-changed-parameter.md), and [a later review](review-of-servers-0.6.0.md) checked that. `test_state_that_cannot_be_stored_is_refused` runs each refusal
in its own job, requires that the push raises, and has the case of `table_rows` from `test_operations_that_would_lose_a_gradient_raise`.

## Changes in 1eedd522 and 7257aee2

An independent review, by reading. The verdicts are model-labelled. These commits otherwise only add tests.

| Test | Verdict |
|---|---|
| `test_criteo_warm_start_keeps_the_label_of_its_model` | As strict. The same file is refused, and the message must now name its label. |
| `test_changed_url_without_a_version_publishes_nothing` | As strict. The exit status is 4 instead of 1, because the job pauses. Nothing may be published, and the repeated command must give the right predictions, now from the same job. |
| `test_pytorch_module_has_the_same_predictions`, in 1ed7a1f8 | Stricter: it has empty cells too |

The reviewer then removed `test_formatted_fraction_among_whole_numbers_is_refused` and `test_workers_refuse_a_formatted_fraction_outside_the_sample`, with [the refusal that they required](bugs/rare-formatted-cell-ends-job.md). Nobody else has checked that.

## The servers' speed changes

An [independent review](review-of-server-speed-0.6.0.md) of `4b7d3ea6`, `490157cc`, `c5d5d5d8`, `e68d0018`, `c650e11d` and `8ea20d58`, by reading, and the first three rows by mutation. The verdicts are model-labelled.

| Test | Verdict |
|---|---|
| `AnOvertakingReadWaitsOnlyForTheRunningTasks`, which became `AnOvertakingReadWaitsForNoTaskThatChangesNoRows` | **Was weaker.** Its read no longer waits, so all of the executor's tests passed with waiting reads behind the queued batches. The old test is back, with a deferred step, and fails on that mutation. |
| `AnOvertakingReadRunsBetweenTwoCommitsOfABatch` | As strict. It now holds the lock, keeps its assertions, and fails if no read interrupts a batch. |
| `AnOvertakingReadReschedulesTheRunThatItHasDisplaced` | As strict. A deferred step forces the old path, and it fails without the rescheduling. |
| `row_table_test.cc`; the server fixture's disk latency; `ClusterShape` of `restart_test.cc` | As strict: a new signature, and parameters whose defaults are the old values |
| `test_wal_is_freed_before_an_export_that_may_need_its_space` | As strict. It counts the same 12 files, and tolerates a directory that disappears. |
| Six seeds of `test_simulation_seeds.py` | Stricter: they must pass. The simulation now removes temporary files at a server's start, with the function that `spotps server` calls. |
| `CorruptWalStopsTheNode`, now `CorruptWalIsKeptAndItsReplicaServesNoPull` | Follows the new behaviour, and also checks that the repaired file restores every value. The message is now checked by `test_damaged_wal_records_are_replaced_by_the_partners`. |
| `MarkerExposesCorruptionInAnIdleStream` | As strict for the marker. It reads the segment directly instead of restarting the server, whose replay uses the same function. |
| The scripts of six open bugs, deleted in `8ea20d58` | Not compared with the tests that replace them |

## Changes of `dcn` and the gate from f1e61f1c to f3fee6d7

[An independent review](review-of-dcn-0.6.0.md). The verdicts are model-labelled.

| Test | Verdict |
|---|---|
| `test_dcn_accepts_weights_of_a_label_and_one_outlier` | **Was weaker, and is restored.** `--max-regression=inf` skipped the comparison with `lr` and the check of the labels. Without it, 106 runs of each case passed, in all three precisions. |
| `IntegerProductTest`, `StochasticRoundingTest` | As strict for each format, with two more shapes: 4e-4 for 16 bits, and 0.05 for 8 bits. The forward product on VNNI now has the second limit, since it has 8 bits. |
| `GradientOfEachPrecisionIsNearThatOfFloat32` | Unchanged, and it bounds that product's effect: 0.5% for the loss, 0.05 for a logit and 10% for the gradients. It runs only the processor's last integer kernel. |
| `test_pytorch_module_has_the_same_predictions` | Stricter: it adds empty cells. |
| The scripts `empty-cell-halves-dcn-gain` and `rotating-host-shuffles-time-order` | Deleted with their fixes, which have ordinary tests in `test_dcn_logs.py`. |

## Changes with eviction trials and slow worker links

[An independent review](review-of-evictions-0.6.0.md), by reading. The verdicts are model-labelled.

| Test | Verdict |
|---|---|
| `TwoServersAreEvictedAtOnce` | **Looser, like the rule** of one verdict at a time. Two servers now have 2 s instead of 1.2 s, in `AProbationEndsWhenRoomIsNeededUnlessTheServerStalls`, and three have 3.9 s. |
| `NoSecondServerIsEvictedWhileMostHeartbeatsAreIrregular`, `AServerWhoseLoadDelaysAllHeartbeatsWaitsForAMinute` | **Deleted with their rules.** The tests of common stalls and of the backoff cover less: a second eviction is now delayed and not forbidden, and that server returns after 16 s. |
| `AServerThatStopsTheJobIsEvictedAfterASecondAndReturnsGradually`, `AServerThatIsEvictedAgainDuringItsReturnWaitsForAMinute`, `AnEvictedServerWithAFewLateHeartbeatsDoesNotReturn`, `AFailoverKeepsScoresAndProbations` | As strict on evictions. Their times of return follow the probation, from 4 s to 16 s. |
| `AnEvictedServerStaysEvictedAcrossFailovers` | As strict. It waits 20 s longer for the second eviction, and now asserts it. |
| `CheckpointsEvictNoHealthyServer` | Stricter: as `EvictsNoServerOfSaturatedDisks` it must pass, and always runs |
| `checkpoint_delay_detector_test.cc` | **Weaker:** the decision moved to the coordinator, and the cases of a slow and of a hung disk were lost. That hid [a bug](bugs/unknown-disk-speeds-excuse-slow-disk.md), whose test has a slow disk again. No test isolates the limit of 4 s for a hung one. |
| `PrefetchedRunsAreAShareOfTheLimitAlthoughExchangesAreLonger` | As strict: the same fleet and limits, in a function |
| `FleetSimulation`, `ServerFixture`, `disk_faults.cc` | As strict. The new faults are off by default. |
| `test_changed_url_without_a_version_publishes_nothing` | As strict. It expects exit status 4 instead of 1. |
| The deleted scripts of `tests/open_bugs/fleet` | Narrower: their replacements are unit tests and simulations, and not real processes |

## Repeated runs of the tests that changed from f1e61f1c to 16f8d27c

An independent test, with about six runnable threads for each core of a processor with VNNI. The verdicts are model-labelled.

| Test | Verdict |
|---|---|
| `test_sealed_job_is_not_exported_for_new_contents` | The test was outdated, and the message is right. It is now stricter: it follows each of the two instructions, takes the job's ID from the message, and checks the model's counts. |
| `test_dcn_ranks_as_without_weights_if_they_depend_only_on_the_label` | **Looser: 0.2 instead of 0.15,** which failed 7 of 60 runs. The difference of the log-odds is 0.138 with a standard deviation of 0.010, as between two unweighted jobs; one worker does not reduce it. On f1e61f1c it is 0.18 to infinite, and each case fails 9 of 10 runs. |
| `test_warm_started_model_has_the_same_quality` | As strict: the same training, fault and limit, with 50,000 validation rows instead of 5,000. For `dcn`, the standard deviation of the ratio of the losses fell from 0.29% to 0.16%, against a limit of 1%. It had not failed, but reached 0.87%. |
| The two tests of the refusal of `$1.50`, removed in 3a3f805a | Rightly removed. They required a refusal that no release had, and that ended jobs which 0.5.0 trains. One new test requires that such jobs train, and a strict expected failure shows the reopened bug, for text but not for Parquet. |
| `runs_test.cc`, in c85b88d6 | As strict: the old test keeps its fleet and its limits. By the formula, the new one's 7 would be 5 before 3da6da0c, and its 5 would be 7.5 before 0fba5545. Both are seeded simulations. |
| `runs_test.cc`, in 080fdfde | Stricter, by reading: the same limits with a `run_time` of 100 ms instead of 1 s, which without that commit caps a run at 5 units, where 7 are expected. |

Nobody else has checked the first three changes.

The other new and changed Python tests had no failure in 15 runs each, or 30 for those of models and the gate. Nor had the older tests of `dcn`, in at least 15 runs each. The smallest margins of their scalar comparisons:

| Test | Runs | Mean | Standard deviation | Limit | Margin, in standard deviations |
|---|---|---|---|---|---|
| `test_rare_label_is_calibrated` | 38 | 0.001102 | 0.000012 | 0.001040 | 5.2 |
| `test_many_cross_layers_learn_heavy_tailed_columns` | 37 | 0.3989 | 0.0025 | 0.4140 | 6.1 |
| `test_rare_empty_cell_is_learnt_if_its_labels_differ` | 30 | 0.4330 | 0.0045 | 0.4011 | 7.0 |

The margins of the gate's own decisions were not measured.

## Three tests that failed at b6e1e8d4

Nobody else has checked these changes yet.

| Test | Cause | Change |
|---|---|---|
| `test_case_16_flipped_bit_affects_only_its_server` | It still required the exit that [was the bug](bugs/damaged-wal-stops-server.md) | The server must name the file, keep running and match its replicas, as for a checkpoint |
| `test_dcn_accepts_weights_of_a_label_and_one_outlier` | After one pass over 5,000 rows the network sometimes keeps under half of `lr`'s gain, and the gate rightly refuses it | Three epochs, with the whole gate; 48 of 48 runs passed |
| `test_interrupted_replays_of_the_wal_accumulate` | It allowed six restarts, and five or six are needed, at `f1e61f1c` too. The failed run had replayed four fifths of its WAL. | **Looser:** ten restarts. The expected failure still fails. A repeated replay without read-ahead needed as many, and was not kept. |
