# `dcn` learns little if a few rows have most of the weight

- **Status:** open
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** a review of the deep model's narrow rows
- **Test:** `tests/cluster/models/test_huge_weight.py::test_dcn_learns_as_much_as_lr_if_a_few_rows_have_most_of_the_weight` (expected to fail; 0.512 against 0.447 in one run)
- **Known issue:** With a weight of 10,000 on 0.1% of the rows, `dcn` had an unweighted log-loss of 0.55 to 0.56, where `lr` had 0.506.

Float32 products gave 0.546, so the integer products are not the cause. The cause was not found.
