# Restarting etcd members without trusting their disks

The reading and rewriting of etcd's files described here was later replaced; see
[etcd-public-interfaces.md](etcd-public-interfaces.md).

## Problem

etcd lets a member with an old or empty disk vote under its old identity. If E1 and E2 commit while
E3 is down, and E2 returns on an old disk, E2 and E3 can elect a leader that lacks the commit. With
a quorum the remedy is standard: remove the member, add a learner, promote it. The question was what
to do without a quorum.

## Options

**Start the two freshest logs and replace the third.** This was the starting design. It is safe,
because the freshest log is in every quorum. It was dropped on paper, before any code, because it is
not live. Every restart replaces a member, so the three disks can hold different configurations:

- Between "remove" and "promote" the voters are {E1, E2}. If all machines stop there and E2's disk
  is lost, no pair forms a quorum, although E1 holds everything.
- The second freshest log can be a learner's, or that of an identity that has been removed.

Each case needs `--force-new-cluster`, and so does the explicit recovery command. That would be two
mechanisms, one of them rarely run.

**Restart the freshest log alone with `--force-new-cluster`.** One mechanism for every case, but it
loses data. etcd discards the entries above the stored commit index, which lags and is not synced.
With `commit_raft_wal` disabled, `test_last_write_survives_on_the_only_disk_that_has_it` lost an
acknowledged write in 6 of 6 runs.

**The same, after marking the whole log as committed (chosen).** The coordinator appends one
hard-state record to etcd's WAL. It has to parse the WAL in any case: no API gives the term and
index of a stopped member's last entry. The cost is a dependency on that file format.

## Why it is as safe

1. An acknowledged entry is on two disks, and at most one disk is old or empty. By Raft's leader
   completeness, the log with the highest (term, index) among all three contains it.
2. The other entries of that log are transactions with unknown results. They may apply at any time.
3. One seed is chosen. A coordinator reads all reports, and then proposes itself to each peer. A peer
   accepts only if it is still stopped with the same nonce, so there was an instant at which all
   members were stopped with those logs. Of two concurrent proposals, the higher term wins.
4. A seed alone would acknowledge writes on one disk. The store checks on each new connection that
   two members vote. The count falls below two only by a restart, which closes the connection.
5. A learner's log is ignored unless it holds its own promotion, as an entry or in a snapshot. Before
   that it acknowledged nothing.
6. Seed terms only grow. A proposal's term is a million above every reported log term and seed term,
   and each peer stores it durably before the seed starts. So the log of an abandoned seed never
   outranks a later seed's, even if that log was missing when the later seed was chosen.
7. No member joins a single voter whose term is below its stored seed term, and such a voter stops
   when it sees a peer's higher term.

The first start is the same path with three empty reports, so there is no separate bootstrap.

## What went wrong

- **The third member joined seconds late.** Both joiners proposed their addition at once, and Raft
  drops a configuration change silently while another is pending. The later one in `--coordinators`
  now waits for the earlier. Three voters exist 0.5 s after the first start.
- **Replacement took 6.5 to 7.7 s once the log had a snapshot** (200 MB database). The learner was
  promoted only after it served clients. The delay matches etcd's 6 s timeout for the entry by which
  a member announces itself. Promoting as soon as etcd accepts takes 0.6 s. Recovery of all three
  with that database takes 3.9 to 4.9 s to an active coordinator.
- **A timeout for another coordinator's learner was unsafe.** etcd allows one learner, so one whose
  machine has died blocks the next joiner, which at first removed it after 10 s. Had it been promoted
  between the read and the removal, open connections would have written to a single voter. Only
  `spotps recover` removes it now.
- **Recovery stood still for 60 s**, three times in ten minutes of the stress test with snapshots. A
  joiner waited for its start timeout although its cluster had lost the quorum, and the others
  waited for it to stop. It now gives up when a peer is stopped and no quorum answers.
- **Raising only the seed's own term by a million lost acknowledged writes.** Two interrupted
  recoveries left one log at term 2,000,000. Its machine was then declared lost, or started once on an
  empty disk; the others restarted at term 1,000,000 and acknowledged writes. In the next outage the
  old log returned and won. Points 1 and 6 had assumed that terms are unique, which holds for elected
  leaders but not for forced ones. The peers now store the term first, as acceptors do in Paxos.
  `test_abandoned_seed_does_not_outrank_later_writes` failed in both forms before the change.
- **A single voter passes the linearizable read by itself**, so a coordinator would join a seed that
  had been declared lost and superseded. Point 7 and `test_superseded_seed_is_not_joined` cover it.
- **etcd promotes a learner at 90% of the leader's index**, so the promotion can reach it inside a
  snapshot. After a power loss before the voter marker, its log was deleted although it had voted.
  The snapshot's voter list is now read too. This was found by reading, and the race was not reproduced.
- **etcd's strict reconfiguration check** refuses changes for 5 s after a member connects, so it is
  off. A member is removed only after a linearizable read through the other two.

## Evidence

`SPOTPS_STRESS_SEED=N SPOTPS_STRESS_ROUNDS=40 pytest tests/cluster/coordinators/test_etcd_membership.py -k during_recovery`
erases one disk per round under a running job, and then kills up to seven coordinators or members
within the recovery. Seeds 1 to 3 passed, with 97 seed restarts and 222 joins. Their logs stayed
below the snapshot threshold, so they missed both delays above. With `SPOTPS_STRESS_UNITS=5000`,
which forces snapshots, seed 4 did not finish 30 rounds in ten minutes. After the fixes, seeds 4 and
5 passed 25 rounds in five minutes each, with 44 seed restarts and 105 joins. With stored seed
terms, seeds 1 and 2 passed 30 rounds each, and seed 4 passed 12 rounds of 5,000 units.

## Assumption

`spotps recover --lost` refuses a coordinator that answers it, and otherwise trusts the operator. If a
machine that is declared lost still reaches its peers' etcd and promotes its learner during the
removal, writes can be acknowledged on one disk until the next member joins.

## Independent review

A model that had not written this code checked the argument against it. It found the lost writes of
an abandoned seed, with a failing test, and the two races listed after it under "What went wrong".
After the fix it checked the argument again and found no further violation, and its own version of
the test passed in both forms. That is a reading and a test, not an exhaustive model check.
