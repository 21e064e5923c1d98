# Removing another coordinator's learner

## Problem

After a bootstrap, two coordinators join one voter, and etcd allows one learner. If the first [dies](bugs/dead-learner-blocks-recovery.md) or
[cannot reach its peers](bugs/failing-learner-blocks-recovery.md), the second waited for ever, and nothing committed.

## Options

| Option | Result |
|---|---|
| Restart intact disks in place, so that a power loss creates no learner | Rejected. A disk that was rolled back would vote. |
| Remove the learner after a timeout | [Tried before, and unsafe](etcd-membership.md). It may be promoted just before the removal, and the one remaining voter would acknowledge commits. |
| A failing member removes its own learner | Not built. It does not cover a dead one. |
| Revoke the learner's record, then remove it (chosen) | Covers both, and replaces the special case in `recover`. |

## Why it is safe

The stores acknowledge a write only if the same transaction reads two *registered* voters. Registration and revocation are conditional writes of one key, so only one of them
succeeds for a member ID. A revoked member that is promoted never counts, and its removal cannot bring the voters below the registered ones.
The timeout therefore affects only liveness. It starts at 5 s, and doubles with each failed join of the waiting coordinator, so that two slow members do not remove each other for ever.

A learner still never votes before it has caught up. The rule does not help [slow name lookups](bugs/slow-dns-coordinator-exits.md), whose timeout is inside etcd.

## Structure

`member_supervisor.cc` had 753 lines and four jobs. It keeps the start and monitor loops. `ClusterJoin`, `ClusterBootstrap`, `PeerClient`, `LocalMember` and `MemberIdentity` have the rest.
What the earlier entries call a seed is now a bootstrap; the stored names `_etcd/v1/seed` and `seed-term-v1` are unchanged.
