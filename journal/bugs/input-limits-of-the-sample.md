# Cells and changes that the sample does not show are misread

- **Status:** open
- **Severity:** 2
- **Area:** Input
- **Found by:** a review of the manual of 0.5.0
- **Test:** `tests/cluster/input/test_unsampled_cells.py::test_formatted_fraction_among_prices_has_the_key_of_its_number` (expected to fail)
- **Known issue:** Column types and a warm start's checks come from samples. An unsampled `$1.50` or `1,5` becomes a category, and rounded identifiers or a changed LIBSVM index go unnoticed; see [Input formats](../../docs/input-formats.md).

Among whole numbers, a `$1.50` or `1,5` outside the sample becomes a category, although a plain `1.5` is bucketed. A warm start of 0.5.0 warned when half of a column's cells had that form, and not for a tenth.

**What failed:** 1eedd522 made every reader refuse such a cell. [That ended jobs on ordinary input](rare-formatted-cell-ends-job.md), and was undone.
Reading it as its number was not built: `1,234` may be a fraction, a whole number or a list.

**Review** (a model's judgement): no fix exists for the rest. A rounded identifier that is printed as an integer, and a LIBSVM index with a new meaning, are valid cells that no reader can tell from new values.
