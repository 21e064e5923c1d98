# `storage=float16` clamps and rounds the buffers and frozen parameters of a `Dense`

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** an independent test of 0.5.0
- **Test:** `tests/cluster/clients/test_dense_state.py`: `test_buffers_are_exact_in_a_table_of_2_byte_values`, `test_storage_refuses_values_that_it_would_change`

A `running_var` of 25,000,000 was published as 65,504, and the served error was 328 instead of 0.0007. Servers narrow every row of the table. `wire=bfloat16` rounded buffers in each pull.

**Fix:** a new table with `storage` or `wire=bfloat16` stores its buffers byte by byte, which both types hold exactly. `Dense` raises `ValueError` for a frozen parameter that the storage would round,
an initial value that it would clamp, and a warm start that has narrowed float32 buffers or frozen parameters. `Unit.assign` refuses a magnitude above 65,504 in a float16 table.

**Cost:** such a float32 buffer takes 4 values for each of its own. `wire=bfloat16` still rounds the pulls of frozen parameters, as of all others, and of buffers that a warm start inherits from a float32 wire.
