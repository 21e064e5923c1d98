# A unit's updates of one key are not summed if they have a `bit_count`

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/clients/test_update_kinds.py::test_updates_of_a_key_are_summed_whatever_their_bit_counts`

With `adagrad`, updates of +127 and -127 moved a row to -0.029. Each quantized call was encoded at once as its own block, and servers apply blocks one by one.

**Fix:** all updates take `UpdateBatch::add_updates`, and are summed and then quantized at the push. A key with several bit counts takes the largest, or the table's wire. A call may now repeat a key.

**Cost:** a quantized update is copied and held as float32 until the push. `update_pulled` now refuses a quantized update of its table, as it does any other.
`--model integer --dense-rows` pushes a run of several units in float32, because their sum does not fit 4 bits.
