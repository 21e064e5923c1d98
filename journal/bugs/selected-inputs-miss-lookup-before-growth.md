# A backward pass with `inputs=` misses a lookup from before the parameter grew

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** the design of [the embedding's parameter](../embedding-parameter.md)
- **Test:** `tests/cluster/clients/test_row_gradients.py`: `test_selected_inputs_get_the_gradient_of_a_lookup_before_growth`, `test_random_operations_give_that_gradient_while_the_parameter_grows`

Growth gave the parameter a new accumulator node, and `inputs=` selects only that one. A loss of only earlier lookups left the parameter without a gradient, and one that spanned the growth was refused.

**What failed:** [two reviews](../review-of-clients-0.5.0.md#the-gap-that-remains) found no fix, because a graph's edges and an accumulator's shape are fixed. 0.5.0 only warned.

**Fix:** the parameter keeps [one accumulator](../embedding-parameter.md#one-accumulator) for the whole unit. The warning and the refusal are gone.
