# Rows that an embedding reads while frozen expire if the same unit also trains it

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/clients/test_frozen_embedding.py::test_rows_read_while_frozen_are_kept_if_the_unit_trains_others`

A warm start with `expiry_runs=1` toggled `requires_grad` within each unit, and published none of the 10 rows that it read while frozen. Lookups were renewed only if the
parameter had no gradient at the unit's end, which did not tell `no_grad` from a frozen parameter.

**Fix:** a lookup records whether the parameter was frozen, and is then always renewed.

**Cost:** such a unit pushes those keys.
