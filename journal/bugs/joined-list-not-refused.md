# A list that becomes text is accepted if its elements contain the joining character

- **Status:** partly fixed
- **Severity:** 2
- **Area:** Input
- **Found by:** a review of the journal
- **Test:** `tests/cluster/test_input_limits.py::test_list_that_is_joined_by_a_character_of_its_elements_is_refused`
- **Known issue:** A Parquet list that becomes text, joined by a character that trained elements contain, is refused only at a cell that joins frequent elements.

A model records only the separators that no element contains, so `d,e` is one unknown element if training had the element `a,b`. Such text may also
be one real element; refusing every text for a stored list would refuse those.

**Fix:** the model also records the hashes of up to 256 frequent elements. Text is refused if such a separator splits it into these elements only,
unless a sampled element had that form too. Other joined text cannot be told from a new element. **Cost:** at most 32 KiB in a job's specification.
