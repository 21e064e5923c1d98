# A small real column that an ID determines is not learnt

- **Status:** fixed
- **Severity:** 2
- **Area:** Built-in models
- **Found by:** a tester of the fixes
- **Test:** `tests/cluster/models/test_feature_values.py::test_a_small_attribute_of_an_id_applies_to_new_ids`

A campaign's click rate of 0 to 0.005 has few distinct values and adds nothing to the campaign's own weight, so it [counted as
residue](scaled-residue-gets-huge-weight.md). With new campaigns the log-loss was 0.5967 instead of 0.5717. No release had this bug.

**Fix:** above 3e-5, only small multiples of a power of two count as residue, or those of any number if both signs occur or all ratios are powers of two.

**Cost:** such an attribute is still not learnt if it is below 3e-5 or has that form. Its bytes are then those of residue.
