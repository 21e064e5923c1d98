# A list that becomes text is accepted if its elements contain the joining character

- **Status:** fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** a review of the journal
- **Test:** `tests/cluster/input/test_input_limits.py::test_list_that_is_joined_by_a_character_of_its_elements_is_refused`, `tests/cluster/input/test_input_limits.py::test_predictor_refuses_a_list_that_is_joined_by_a_character_of_its_elements`

A model records only the separators that no element contains, so `d,e` is one unknown element if training had the element `a,b`. Such text may also
be one real element; refusing every text for a stored list would refuse those.

**Fix in 0.4.0:** the model also records the hashes of up to 256 frequent elements. A sampled file is refused if it has no cell that is split, and such a
separator splits over 5% of its cells, and at least two, into these elements only. `Predictor` sees one cell, and the same text
[may be a new element](new-list-element-refused.md), which must be accepted.

**No further fix is possible.** After training on the elements `video`, `games` and `los angeles`, the text `video games` is either a new element, which must be
accepted, or the list `["video", "games"]` joined by a space, which must be refused. The model and the argument of `predict` have the same bytes in both cases.

**Cost in 0.4.0:** at most 32 KiB in a job's specification.

**Fix in 0.5.0:** such text has two readings, and so is refused: by `Predictor` unless the model has that element or a list separator, and in a sampled file unless one of its cells is split.
The hashes of frequent elements are gone. For a model of 0.4.0, `Predictor` still reads one element.
