# A list element that consists of two frequent elements is refused

- **Status:** open
- **Severity:** 2
- **Area:** Input
- **Found by:** the tester of the input
- **Test:** `tests/cluster/test_new_list_element_refused.py::test_new_list_element_is_accepted`
- **Known issue:** A new list element in text is refused if it consists of frequent elements of a Parquet list.

A regression of [the check for joined lists](joined-list-not-refused.md). With the trained elements `video`, `games` and `los angeles`,
`check_list_text` refused the legal element `video games`.

No fix was tried. **Cost:** none.
