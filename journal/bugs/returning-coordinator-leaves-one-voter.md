# A replaced machine that boots again leaves etcd with one voter, which acknowledges commits

- **Status:** fixed
- **Severity:** 1
- **Area:** Commit log
- **Found by:** the tester of the protocol
- **Test:** `tests/cluster/coordinators/test_coordinator_recovery.py::test_replaced_machine_does_not_remove_its_replacement`, `tests/unit/etcd/etcd_store_test.cc::OpenConnectionAcknowledgesNothingAfterAVoterHasLeft`

The former machine took its replacement's member for its own stopped one, and removed it while the third member was a
dead learner. The store counted voters once for each connection, so one disk acknowledged about 200 pushes, and was then
lost.

Three rules replace that assumption. A coordinator changes the membership or starts a seed only if its own address leads
to its own process. It removes no voter of a quorum of two, as both must be running. And it deregisters a voter before
the removal, while the store counts the registered voters in every response, and withholds the result if there are fewer
than two.

A former machine that resolves its name to itself can still remove its replacement while there are three voters. Two
voters then remain.

**Cost:** a rejoin takes one more request and one more flushed write.
