# `\N`, `NULL` and `NaN` are slices and kept cells of their own

- **Status:** open
- **Severity:** 3
- **Area:** Input
- **Found by:** an independent test
- **Test:** `tests/open_bugs/readers/null-spellings-are-separate-slices/repro.py` (expected to fail)
- **Known issue:** In text, `\N`, `NULL` and `NaN` are null features, but each is a slice and a kept cell of its own.

`DelimitedParser::add_row` passes the raw cell to `append_kept_cell`. No fix has been tried.
