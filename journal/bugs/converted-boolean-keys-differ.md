# A Y/N column has other keys in a converted file that also has a third value

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the clients and connectors
- **Test:** `tests/cluster/input/test_input_consistency.py::test_converted_files_have_one_key_for_each_boolean`

## Findings

- **Trigger:** `spotps convert` on two days, one at a time. A column has `Y` and `N`; the second day also has one `U`.
- **Actual:** exit status 0, no warning. A job on both files has separate keys for `Y` and `N` of each day (5 keys instead of 3).
  With the first day's model, `predict` on the second converted file gives about 0.5 for every row, and 0.1 or 0.9 on its text.
- **Expected:** the keys of the text, or the refusal "was converted with other options".
- **Cause (from reading; the control agrees):** a boolean column is hashed in lowercase, another one byte for byte. `check_same_column_types`
  (`src/data/features/schema_compatibility.cc`) compares the spelling only if *both* schemas have one. `has_times` and
  `ignores_leading_zeros` are not compared either (not run). A 0/1 column has the same keys either way, and must stay accepted.
- **Runs:** 3 of 3. **Control:** no `U`.

## Fix

A column of `y`, `yes` or `t` booleans and a column of text now count as different types, so the file is refused. Differences in `has_times`
and in leading zeros between converted files are still not compared. **Cost:** such files must be converted with `--model`.
