# A list element that consists of two frequent elements is refused

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/input/test_new_list_element_refused.py::test_new_list_element_is_accepted`

A regression of [the check for joined lists](joined-list-not-refused.md). With the trained elements `video`, `games` and `los angeles`,
`check_list_text` refused the legal element `video games`.

**Fix:** one cell cannot show that its column has changed, so the check now judges each sampled file. **Cost:** `Predictor` no longer has it.

Since 0.5.0 `Predictor` accepts such a new element only for a model with a list separator, because it [may also be a joined list](joined-list-not-refused.md).
