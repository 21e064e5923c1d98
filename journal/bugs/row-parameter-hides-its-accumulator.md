# `table_rows` hides its accumulator from hooks, and fails in `torch.func` transforms

- **Status:** fixed
- **Severity:** 2
- **Area:** Clients
- **Found by:** an independent comparison of 97 PyTorch idioms with 0.5.0, on PyTorch 1.13 and 2.13
- **Test:** `tests/cluster/clients/test_row_gradients.py`: `test_hook_of_the_accumulator_gets_the_gradient`, `test_function_transform_reads_the_parameter`, `test_size_queries_do_not_restrict_the_first_growth`

[The one accumulator](../embedding-parameter.md#one-accumulator) hands every operator a view of the parameter. That broke three things that 0.5.0 ran:

| Use | Result | Fix |
|---|---|---|
| `get_gradient_edge` and `register_multi_grad_hook`, which take the input of `parameter.view_as(parameter)` for the accumulator | They got the view's node. Without an error, the hook saw `None`, and `backward(inputs=[edge])` left no gradient. | That call and `expand_as` return a node whose first input is the accumulator |
| `table_rows` inside `vmap` or `torch.func.grad` | PyTorch refused the view's `autograd.Function` | Operators in a transform get the parameter itself |
| `numel()`, `size()` or `dim()` before the first lookup | It fixed the accumulator's shape, so [a custom function raised](custom-function-refuses-grown-rows.md) after the first growth too | They make no view |

Passing the parameter itself to `view_as` failed: `torch.autograd.functional.vjp` sends a gradient through that call, which raised after a growth.
PyTorch 1.13 frees that node with its tensor, so a program must keep the tensor while it reads `next_functions`; otherwise PyTorch raises.
