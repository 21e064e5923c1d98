# A converted file with the keys of reading version 3 is accepted for an older model

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/test_value_spellings.py::test_rare_cell_shows_the_reading_version_of_a_converted_file`
- **Known issue:** A file that is converted without `--model` is accepted for a model of an earlier release if the cells whose keys have changed are all outside the sample.

A file that was converted without `--model` gave other predictions than its text with a model of 0.3.0, if it had null Criteo tokens or a rare `NA`
among whole numbers. The versions were compared on 256 cells of each column, and not at all for Criteo.

**Fix:** they are compared on the whole sample, which `convert` now also takes of Criteo input. Cells outside the sample remain: a second pass with
the older version would not see them in compressed input, which is converted first, so the encoder would have to report them. **Cost:** planning
encodes the sample four times.
