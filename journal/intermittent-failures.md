# Finding intermittent test failures

## Problem

One CI run failed on a test that had passed every earlier run. A suite of 270 tests on real processes
is only useful if a failure means a defect.

## Method

The whole suite ran in a loop on a machine with a load average of 50 to 150: with 8 test processes on
16 cores, with 4 on 4 cores, and once with 5 on 2 cores. The squeezed runs were a quarter of the total
and found as many causes as the rest.

| Failure | Where the defect was | Fix |
|---|---|---|
| A 4 s pause of the coordinator cost a worker its session | The system: the worker's own timeout was 4 s | [The session outlasts any pause](worker-session.md) |
| A job on a restored etcd exited 0 | The system: the failure raced with the resumed submitter | [The coordinator reports it once](store-rollback.md) |
| A factorization machine on real-valued features missed the reference by 0.51% to 0.54%, against a limit of 0.5% | The system: the default rates left no margin for the order of commits | Real values are scaled for each key, and a pilot run chooses the rate |
| The job under bad connections deleted its credentials before the test had read them | The test: a 4 s job could end first, and the remaining connections then tested nothing | The job is paced |
| The teardown could not list a directory | The test: an exiting cluster was still deleting it | Vanished entries are skipped |
| A killed etcd member returned with its old ID, once in 53 runs | The test: the other two had no leader for 3 s at a load average of 140, so the cluster restarted from that member's log, as designed. Why the election was slow is not known | The member's coordinator is paused until the other two have acknowledged a write |

Found by reading: five places in the tests copied or deleted a process's files right after SIGSTOP, which is
asynchronous. They now wait until every thread has stopped.

## Left as they are

- `test_case_3_next_coordinator_acknowledges_a_durable_commit` needs a pause to fall between a commit
  and its reply, and tries 10 times. In 24 runs 24 of 33 tries did, so about 2 runs in a million fail.
- The PyTorch example exceeded the 120 s timeout with five tests on 2 cores. Alone on them it takes 25 s.

## Descriptors of a coordinator after twenty jobs

`test_twenty_jobs_with_one_machine_down` failed once in three runs of all tests: a coordinator went from 23 to 31 file descriptors, and the test allows 7 more.
The logs showed a stall of etcd of 0.8 s just before. The test expects the pool of connections to etcd to vary by a few, but a listing of the descriptors showed that
each connection took four: its socket, and the epoll, event and timer descriptors of its own `io_context`. Two more connections thus explain the failure, although it was not reproduced.

A limit on idle connections would have made concurrent requests reconnect. Instead `BlockingSocket` waits with `poll`, and a connection takes one descriptor. A coordinator now has 21 instead of 27. The test is unchanged.
