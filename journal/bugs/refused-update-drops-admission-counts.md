# A refused update consumes the unit's occurrence counts

- **Status:** fixed
- **Severity:** 1
- **Area:** Clients
- **Found by:** the tester of the clients
- **Test:** `tests/cluster/clients/test_admission_and_expiry.py::test_refused_update_keeps_the_occurrence_counts`

After a `ValueError` for an infinite gradient, the valid update of the same unit trained nothing, and the model had 0 rows. The
counter cleared each count as it read it, before the values were checked. It now restores the counts if the update is refused for
any reason; C++ and Python share this code. `assign`, `set_metrics` and `start_pulls` check before they change anything.

**Cost:** none.
