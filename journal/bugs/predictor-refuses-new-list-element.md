# `Predictor` refuses a new list element that has a space

- **Status:** fixed
- **Severity:** 2
- **Area:** Serving
- **Found by:** an independent review of the fixes for 0.6.0
- **Test:** `tests/cluster/input/test_cell_shapes.py::test_predictor_accepts_a_new_element_whose_parts_are_unknown`

After training on text such as `news|sport`, a request with the new tag `video games` raised an error, which 0.5.0 scored. The [check of list separators](changed-list-separator-accepted.md) took it for a joined list.

If the model has neither the text nor any of its parts, both readings yield only unknown keys. `check_is_not_joined_list` therefore refuses the text only if the model has a part and not the whole.

**Cost:** a client with another separator is noticed only in a cell with a known element.
