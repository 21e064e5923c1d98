# The time of CI

`.ci/run` took 35 minutes for 0.4.0, in six serial stages. The target is 20 minutes, with every check kept.

## Measurements

One run without a compiler cache, at commit `d30b6fb6`, on a virtual Xeon of 32 cores. One sanitized test program of it failed at its start; it takes about 15 s.

| Stage | Start, s | Time, s | Priority |
|---|---|---|---|
| `build-tests` | 1 | 144 | |
| `test` | 145 | 457 | |
| `wheel`, `build-threads`, `build-sanitized` | 145 | 250, 40, 175 | Idle |
| `test-etcd`, `test-wheel`, `test-threads` | 602 | 85, 11, 7 | |
| `lint` | 610 | 583 | Idle |
| `test-sanitized` | 705 | 479 | |
| Total | | 1,193 | |

That is 20 minutes, without a margin. An earlier run took 1,367 s, with other tests on the same cores for about 100 s. The cores were then busy for about nine tenths of the time, so only less work can gain much more.

## Options

| Change | Result |
|---|---|
| More cluster tests at once | They mostly wait. The 1,676 tests of 0.4.0 sum to 7,480 s, and 24 at once passed in 378 s beside several builds. Chosen: 16 instead of 8, which leaves slack for their timeouts. |
| The other builds and the lint beside the tests | Chosen, with `SCHED_IDLE`, so that they take only what the tests leave. Fixed sets of cores were not tried. The sanitized tests have timeouts, so they keep the normal priority. |
| Shards for the slow unit tests | Chosen. `submit_test` alone took over 10 minutes of CPU time with the sanitizers. |
| The wheel first, and clang-format in parallel | Chosen. In the earlier run, two thirds of the cores were idle for a minute around the wheel's end. |
| Deleting the files of passed tests | Chosen. All tests left 14 GB. |
| `-O1` or Clang for the build | No gain worth a second configuration: two files took 6.6 and 9.7 s with `-O1`, 7.5 and 10.0 s with Clang, and 9.5 and 12.3 s now. |
| Shorter allocation stacks, or a smaller quarantine, in AddressSanitizer | No gain: 96% of a scheduler test's time is in its own unoptimized code. |
| Optimizing the sanitized build | Not tried. It is the largest remaining cost, but an optimizer can remove the accesses that it checks. |
| A compiler cache; a nightly tier; lint of changed files only | Not used. The first gains nothing on a new machine, and the others drop checks from a run. |

We had guessed that the cluster tests were the limit. With their waiting overlapped, it is the simulated fleets of `scheduler_test` and `degraded_machine_test` under the sanitizers.

## Two races in tests

Each failed once in a full run, and now waits for the state that it meant to test; no assertion changed. One revoked a learner's record before its coordinator had written it, which
the coordinator rightly answered by joining again. The other asked whether fewer workers would do, apparently while only one of four had joined.
