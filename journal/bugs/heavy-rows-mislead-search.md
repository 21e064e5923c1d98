# With 5% of heavy rows and rare clicks, `lr` loses nearly all of its gain

- **Status:** fixed
- **Severity:** 3
- **Area:** Built-in models
- **Found by:** the tester of the input
- **Test:** `tests/cluster/models/test_row_weights.py::test_negligible_rows_do_not_change_the_loss`

If 5% of 60,000 rows had 1,000 times the others' weight, the log-loss was 2% to 10% above 0.3.0's, and on 20,000 rows up to 19%. [The cap on the weights](heavy-tailed-weights-underfit.md)
made the scale that of the light rows, so a key's first heavy rows took full steps. The search did not see that, because [its limit on a row's share](one-huge-weight-ruins-model.md)
was relative to the capped weights, and so lowered thousands of rows. No release had this bug.

**Fix:** that limit is 1/256 of the sum of the limited weights. If the cap lowers the scale at least twofold, one trial with each scale decides between them.

**Tried:** requiring a clear win of the capped scale cost 4% on one input with inverse propensities. A prior that grows with the weights' dispersion gained as often as it lost.

**Cost:** two more trials on such input. Of 44 inputs with other uneven weights, four are worse than before by over 0.5%, the worst by 1.7%; none of the four is worse than with 0.3.0.
Two small inputs with log-normal weights and rare clicks stay 1.5% and 2.1% above 0.3.0.
Five whose rows of weight 1 are consecutive stay 3% to 4% above it, probably because 0.3.0 [did not normalize such units](weight-one-units-are-not-normalized.md).
