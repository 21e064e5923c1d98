# A recovery waits for a coordinator that dies while it joins the seed

- **Status:** open
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of the core
- **Test:** `tests/cluster/coordinators/test_etcd_membership.py::test_recovery_continues_without_a_coordinator_that_dies_as_a_learner`
- **Known issue:** If a coordinator dies while it joins a recovery without a quorum, the other two wait until it restarts or `spotps recover --lost` names it.

After a power loss, the first coordinator to join the seed was killed before its promotion. Nothing committed for 90 s, and nothing was
lost. The third coordinator's log names the command. Release 0.3.0 waits too.

etcd allows one learner, and `replace_member` removes another machine's learner only after `recover`.

A timeout [was tried earlier and is unsafe](../etcd-membership.md): etcd cannot make a removal conditional on the member still being a
learner, so it could leave one voter that acknowledges commits. It would not end every such wait either, because a coordinator that dies
just after its promotion is one of two voters. No other fix was tried.

**Cost:** none.
