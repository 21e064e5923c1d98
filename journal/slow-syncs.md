# The cluster tests with slow syncs

One test had failed in CI because of a slow disk, so all of `tests/cluster` ran once with a preloaded library that delays each `fsync` and `fdatasync`: by up to 10 ms, and 3% of the calls by up to 1 s.
etcd makes its system calls directly, and was not delayed. The machine had a load of about 100 on 32 cores. Six of 2,181 tests that ran failed.

| Test | Cause | Result |
|---|---|---|
| `test_case_16_flipped_bit_stops_only_its_server` | Not the delay: a damaged checkpoint no longer ends its server | It now requires that the log names the file, the server survives, and the replicas match |
| `test_a_command_that_ends_during_planning_can_be_repeated` | Its planning took milliseconds, so the signal could arrive after it | The planning now waits for a store that never answers |
| `test_kill_and_pause_of_the_active_machine` | Probably, delayed commits were counted as commits after the pause | It waits for the eviction, and then for new commits |
| `test_later_log_replaces_one_that_the_servers_contradict`, `test_zone_that_returns_empty_holds_replicas_again_and_another_can_fail` | A server was evicted for a delay that all servers had | With [eviction trials](eviction-trials.md), both passed twice with the delays, without an eviction |
| `test_initial_model_that_cannot_fit_pauses_the_job_at_its_start` | The resumed job paused for disk space again while replicas were moving to the added servers | **Open:** [resumed-job-pauses-during-moves](bugs/resumed-job-pauses-during-moves.md) |

The three changed tests then passed twice with the delays and twice without.
An independent review by reading found them as strict, after two small corrections (model-labelled).
