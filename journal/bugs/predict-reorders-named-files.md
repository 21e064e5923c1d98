# `predict` reads a shell's expansion in another order than it is given

- **Status:** intended, by the user's decision
- **Severity:** 1
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/input/test_input_limits.py::test_predict_warns_if_it_reorders_files`, `test_predict_sorts_an_expanded_pattern`

`predict --data part-*.csv` prints `part-2` before `part-10`, whereas 0.3.0 kept the shell's order. A script that pairs the lines with `cat
part-*.csv` now pairs them wrongly.

Name order is the documented promise, and the test of that promise uses `predict` on the same command line, so the two orders cannot both hold and a
refusal would break the promise too. The order stays. `predict` warns when it differs from the given one. **Cost:** none.

af26b99 kept the listed order for scoring alone. It was undone: the user has decided that an expanded pattern is sorted like a quoted one,
for this very command. The changelog has the upgrade step. The expected failure that demanded the shell's order contradicted that decision, and now asserts name order.
