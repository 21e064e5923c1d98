# A list that becomes text is accepted if its elements contain the joining character

- **Status:** open
- **Severity:** 2
- **Area:** Input
- **Found by:** a review of the journal
- **Test:** `tests/cluster/test_input_limits.py::test_list_that_is_joined_by_a_character_of_its_elements_is_refused`
- **Known issue:** A Parquet list that becomes joined text is not refused if a trained element contains the joining character.

A model records only the separators that no element contains, so `d,e` is one unknown element if training had the element `a,b`. Such text may also
be one real element; refusing every text for a stored list would refuse those. No fix was tried. **Cost:** none.
