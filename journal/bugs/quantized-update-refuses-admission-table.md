# With `--admission-count`, `update(bit_count=8)` refuses rows of the table's dimension

- **Status:** fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/clients/test_update_kinds.py::test_quantized_updates_count_for_admission`

The call raised `ValueError` for lack of a count column. `Unit::update_quantized` did not append the occurrence counts.

**Fix:** it shares [one path](quantized-updates-not-summed.md) with `Unit::update`.

**Cost:** none.
