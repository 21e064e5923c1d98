# One late request of a recovery rewinds the commit log

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** the tester of the protocol
- **Test:** `tests/cluster/coordinators/test_coordinator_recovery.py::test_late_import_does_not_overwrite_later_writes`

The seed repeated its import after a timeout. The first copy arrived 15 s late and put the old tail back, so that every
coordinator exited at every start. The import's puts were unconditional.

Each of its transactions now requires this seed's record, which has a nonce, and that the seed has not registered yet.
The other writes were checked too. The seed record requires an absent key, and a seed that finds another record starts
again. A registration was conditional on an absent key, which is true again in the next cluster; it now also requires
the seed record. etcd takes no condition for a change of membership. A late removal names a member ID that is never
reused, and a late addition or promotion can only cost the quorum; see [one
voter](returning-coordinator-leaves-one-voter.md).

**Cost:** one more write at a cluster's first start.
