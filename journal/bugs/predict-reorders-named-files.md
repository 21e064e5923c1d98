# `predict` reads a shell's expansion in another order than it is given

- **Status:** fixed
- **Severity:** 1
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/input/test_input_limits.py::test_predict_refuses_an_expanded_pattern_that_is_not_in_name_order`

`predict --data part-*.csv` printed `part-2` before `part-10`, whereas 0.3.0 kept the shell's order. A script that paired the lines with `cat
part-*.csv` paired them wrongly, despite a warning.

af26b99 kept the listed order for scoring alone. It was undone by a planning decision that an expanded pattern is sorted like a quoted one. This record
credited the user with that decision, which was wrong.

Either order surprises somebody, so `predict` refuses locations that are in text order and not in name order, and says to quote the pattern. With `--keep-columns` the lines
identify their rows, so it sorts and warns, as `read_examples` does. Training still reads them in name order. **Cost:** such a command must quote its pattern.
