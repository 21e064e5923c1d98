# `predict` reads a shell's expansion in another order than it is given

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/test_input_limits.py::test_only_training_reorders_an_expanded_pattern`

`predict --data part-*.csv` prints `part-2` before `part-10`, whereas 0.3.0 kept the shell's order. A script that pairs the lines with `cat
part-*.csv` now pairs them wrongly.

A regression of [name order across locations](name-order-across-locations.md). The changelog of 0.3.0 says of `predict`: "For another order, list the
files", and a list cannot be told from an expanded pattern.

**Fix:** whatever returns rows to its caller (`predict`, `read_examples`, validation) keeps the order of the locations; each location's files are in
name order. Training and `convert` sort an expanded pattern, with a warning. The older bug's script observed the order through `predict`, and expects
the opposite of 0.3.0's documented output for the same arguments, so it fails. This test observes training, as does
`test_expanded_pattern_is_read_in_name_order` for `convert`. **Cost:** none.
