# `spotps recover` accepts a coordinator's credentials

- **Status:** fixed
- **Severity:** 3
- **Area:** Commit log
- **Found by:** the tester of upgrades
- **Test:** `tests/cluster/coordinators/test_coordinator_health.py::test_recover_requires_an_operator_and_a_silent_machine`

The membership port excluded workers and servers, by closing the connection, and accepted any request from the other
roles.

Only an operator may now declare a machine lost, and only a coordinator may propose a seed or read a log. Their
refusal names the role. Workers and servers still get no reply, which an existing test requires.

**Cost:** protocol: one field of the reply.
