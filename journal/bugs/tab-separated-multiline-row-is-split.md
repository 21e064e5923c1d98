# A tab-separated row is split if each line of its quoted cell is a complete row

- **Status:** open
- **Severity:** 2
- **Area:** Input
- **Found by:** generated files
- **Test:** `tests/cluster/input/test_multiline_cells.py::test_ambiguous_lines_are_refused`
- **Known issue:** A tab-separated row with a quoted newline is read as several rows if each of its lines has all columns; pass `--quoting double --multiline-rows`.

Of 3,000 generated files with multiline cells, 7 had a wrong number of predictions, as with 0.3.0. All were tab-separated, and all are right with these options.

No detection can be right. Python's `csv` writes the row `x`, `p\nq\tr` as `x\t"p\nq\tr"`. A writer that never quotes, as most writers of tabs, has the same bytes for
the two rows `x`, `"p` and `q`, `r"`. A refusal would meet the unquoted logs with stray quotes that 0.3.0 reads correctly.

**Cost:** none.
