# Two stray quotes silently merge the rows between them

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/unit/data/dialects_test.cc`: `StrayQuotesMergeNoRowsWhateverTheirLabels`, `AStrayQuoteInTheHeaderMergesNoRows`

The check for joined rows took a line for a row only if its label was empty or a plain number, and looked at three
lines. Labels such as `\N` or `4,5`, one malformed last line, or a quote in the header merged 500 rows with exit
status 0.

`RowSplitter::check_joined_lines` now serves the rows and the header. A label may be missing in any spelling, have
a decimal comma, or equal the joined row's own. A cell is also refused if most of its inner lines, and at least
two, are complete rows, whatever its last line is. With one inner line an existing test's legitimate cell was
refused. Accepting any label was rejected, since every second line with a comma would then refuse a table of two
columns.

**Cost:** each line of a cell with newlines is split once more.
