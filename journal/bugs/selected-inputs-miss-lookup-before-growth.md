# A backward pass with `inputs=` misses a lookup from before the parameter grew

- **Status:** open
- **Severity:** 3
- **Area:** Clients
- **Found by:** the design of [the embedding's parameter](../embedding-parameter.md)
- **Test:** `tests/cluster/clients/test_row_gradients.py::test_selected_inputs_get_the_gradient_of_a_lookup_before_growth`
- **Known issue:** If a later lookup makes an embedding's parameter grow and the loss uses only earlier ones, `backward(inputs=...)` leaves the parameter without a gradient.

Growth gives the parameter a new accumulator node, and `inputs=` selects only that one. A loss that also uses a later lookup is refused. Without one, autograd
runs no node that could refuse. `torch.autograd.grad` raises unless `allow_unused` is set. The unit pushes what PyTorch holds, which is no gradient.

Plain `backward()` is not affected, nor is a later lookup under `torch.no_grad()`.

[The review](../review-of-clients-0.5.0.md#the-gap-that-remains) lists the fixes that were considered. Each breaks more programs than it helps.

**Cost:** none.
