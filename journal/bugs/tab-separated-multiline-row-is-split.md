# A tab-separated row is split if each line of its quoted cell is a complete row

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** generated files
- **Test:** `tests/cluster/input/test_multiline_cells.py::test_ambiguous_lines_are_refused`

Of 3,000 generated files with multiline cells, 7 had a wrong number of predictions, as with 0.3.0. All were tab-separated, and all are right with these options.

No detection can be right. Python's `csv` writes the row `x`, `p\nq\tr` as `x\t"p\nq\tr"`. A writer that never quotes, as most writers of tabs, has the same bytes for
the two rows `x`, `"p` and `q`, `r"`. A refusal would meet the unquoted logs with stray quotes that 0.3.0 reads correctly.

**Cost in 0.4.0:** none.

**Fix in 0.5.0:** the lines are refused, with both options, unless [the sample shows](../infer-once.md) stray quotes. If it shows nothing about quotes and each line has a
label, they stay rows, as documented: a refusal would stop labeled logs with two stray quotes, and the other reading needs a label inside the quoted cell.

[An independent review](../review-of-input-0.5.0.md) agrees that no further fix exists.
