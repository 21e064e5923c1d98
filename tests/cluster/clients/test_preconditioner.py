"""Dense preconditions the gradients of linear layers for muon."""

import pytest

torch = pytest.importorskip("torch")
preconditioning = pytest.importorskip("spotps.torch.preconditioner")
torch.set_num_threads(1)


def list_pushed_gradients(layer, inputs):
    preconditioner = preconditioning.Preconditioner(layer, is_enabled=True)
    preconditioner.start_unit()
    layer(inputs).sin().sum().backward()
    preconditioner.end_unit()
    assert not layer._forward_pre_hooks
    return preconditioner.list_gradients(list(layer.parameters()))


@pytest.mark.parametrize("input_count, block_sizes", [(128, [129]), (200, [101, 100])])
def test_gradient_is_multiplied_by_the_inverse_moments_of_each_block(input_count, block_sizes):
    torch.manual_seed(0)
    layer, inputs = torch.nn.Linear(input_count, 8), 1 + torch.randn(4, 50, input_count)
    actual = torch.column_stack(list_pushed_gradients(layer, inputs))
    rows = torch.column_stack([inputs.flatten(0, 1), torch.ones(200)])
    moments = torch.block_diag(*(block.T @ block for block in rows.split(block_sizes, 1)))
    moments = moments / moments.diagonal().mean() + 0.1 * torch.eye(input_count + 1)
    expected = torch.column_stack([layer.weight.grad, layer.bias.grad])
    assert torch.allclose(actual @ moments, expected, atol=0.01)


@pytest.mark.parametrize("frozen_name", ["weight", "bias"])
def test_frozen_parameter_gets_no_gradient(frozen_name):
    layer = torch.nn.Linear(5, 8)
    getattr(layer, frozen_name).requires_grad_(False)
    gradients = list_pushed_gradients(layer, 1 + torch.rand(20, 5))
    assert [bool(gradient.any()) for gradient in gradients] == [
        parameter.requires_grad for parameter in layer.parameters()]


@pytest.mark.parametrize("inputs", [torch.zeros(0, 5), torch.zeros(4, 5), torch.full((4, 5), 1e30)],
                         ids=["no rows", "zeros", "overflow"])
def test_gradient_is_unchanged_without_usable_moments(inputs):
    layer = torch.nn.Linear(5, 8, bias=False)
    assert torch.equal(list_pushed_gradients(layer, inputs)[0], layer.weight.grad)
