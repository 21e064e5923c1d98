# Cells and changes that the sample does not show are misread

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** a review of the manual of 0.5.0
- **Test:** `tests/cluster/input/test_unsampled_cells.py::test_workers_refuse_a_formatted_fraction_outside_the_sample`, `tests/cluster/input/test_unsampled_cells.py::test_formatted_fraction_among_whole_numbers_is_refused`
- **Known issue:** A warm start does not notice identifiers that were rounded and printed as integers, or a changed meaning of a LIBSVM index; see [Input formats](../../docs/input-formats.md).

Among whole numbers, a `$1.50` or `1,5` outside the sample became a category, although a plain `1.5` is bucketed.

**Fix:** every reader refuses a formatted fraction in a column whose sampled cells were whole numbers, by the rule with which the inference recognizes one.
Other text, such as `A-12` or `1.2.3`, stays a category, as it would in the sample. A model that was first trained before 0.6.0 keeps its keys.

**Cost:** the check runs only for a cell with a point or a comma that is no number; `convert` of 60,000 rows with 8 such columns took 2,460M instructions, against 2,463M before. `--categorical-columns` accepts such cells.

**Review** (a model's judgement): no fix exists for the rest. A rounded identifier that is printed as an integer, and a LIBSVM index with a new meaning, are valid cells that no reader can tell from new values.
