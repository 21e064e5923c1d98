# One `3,4` among whole numbers ends a job that 0.5.0 trained

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** [a review of 0.6.0](../review-of-input-and-jobs-0.6.0.md)
- **Test:** `tests/cluster/input/test_unsampled_cells.py::test_rare_formatted_cells_among_codes_are_categories_whether_or_not_sampled`

1eedd522 refused a formatted fraction in any column whose sampled cells were whole numbers. That includes every column of codes and identifiers. No release has this bug.

| Column of 20 codes, with one other cell | 0.5.0 | 1eedd522 |
|---|---|---|
| `3,4` in the sample | trains | trains |
| `3,4` in row 777,778 of 2,000,000 | trains | exit status 1 |
| `3,4` or `1,234` in a warm start | trains | exit status 1 |
| `3,4` in `predict` | scores | exit status 1 |

The last three rows were the same for 100,000 identifiers. The error advised `--categorical-columns`, which a warm start refuses unless its model has that option.

**Cause:** the rule assumed that the inference refuses such a cell in the sample. It does so only among many distinct numbers.

**Fix:** the refusal is undone, which reopens [input-limits-of-the-sample](input-limits-of-the-sample.md). There the cell is one more category in a column whose other cells are categories too, which is the lesser harm.
A refusal only among many distinct numbers would need a new field in the schema, and would still end a job for one malformed identifier.
