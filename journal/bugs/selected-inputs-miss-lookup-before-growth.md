# A backward pass with `inputs=` misses a lookup from before the parameter grew

- **Status:** partly fixed
- **Severity:** 3
- **Area:** Clients
- **Found by:** the design of [the embedding's parameter](../embedding-parameter.md)
- **Test:** `tests/cluster/clients/test_row_gradients.py`: `test_pass_that_misses_all_lookups_gives_a_warning`, `test_selected_inputs_get_the_gradient_of_a_lookup_before_growth` (expected to fail)
- **Known issue:** If a later lookup makes an embedding's parameter grow and the loss uses only earlier ones, `backward(inputs=...)` leaves the parameter without a gradient, and the unit warns.

Growth gives the parameter a new accumulator node, and `inputs=` selects only that one. A loss that also uses a later lookup is refused. Without one, autograd
runs no node that could refuse. `torch.autograd.grad` raises unless `allow_unused` is set. The unit pushes what PyTorch holds, which is no gradient.

Plain `backward()` is not affected, nor is a later lookup under `torch.no_grad()`.

[The review](../review-of-clients-0.5.0.md#the-gap-that-remains) lists the fixes that were considered. Each breaks more programs than it helps.

**Second, independent review:** no fix gives the gradient. A graph's edges are fixed when it is built, `inputs=` selects the parameter's current accumulator, and that node's shape cannot be changed.
Two further options fail too. Deferring the growth until a pass reaches the later lookup would hide its rows from penalties. A `TorchFunctionMode` from the growth on would
add a Python call to every operator of a large unit.

**Mitigation:** a unit warns if its parameter grew after a lookup and no pass reached it. It cannot raise, because a loop that skips `backward()` looks the same.

**Cost:** such a loop gets the warning once.
