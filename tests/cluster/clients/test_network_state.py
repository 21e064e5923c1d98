"""A published model has what its PyTorch network was trained with."""

import copy
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import spotps
from custom_jobs import run_custom_job

torch = pytest.importorskip("torch")
spotps_torch = pytest.importorskip("spotps.torch")

IDS = torch.arange(4)


def train_network(network, output_directory, run_step, init_model=None):
    """Returns the model of a job with one unit."""
    def process_unit(unit):
        with spotps_torch.train_unit(network, unit):
            run_step()

    job = spotps.Job(spotps_torch.make_tables(network), 1, 1, init_model=init_model)
    return run_custom_job(job, output_directory, process_unit)[0]


def test_frozen_embedding_keeps_the_rows_that_it_reads(tmp_path):
    optimizers = ["add", "sgd", "adagrad", "damped-adagrad", "ftrl", "adam", "muon"]
    network = torch.nn.ModuleList(
        spotps_torch.Embedding(f"rows{index}", 4, optimizer=optimizer, expiry_runs=1,
                               initial_stddev=0 if optimizer == "ftrl" else 0.1)
        for index, optimizer in enumerate(optimizers))
    model = train_network(network, tmp_path / "first",
                          lambda: sum(module(IDS).sum() for module in network).backward())
    network[2:].requires_grad_(False)

    def read_rows():
        with torch.no_grad():
            network[0](IDS[:3])
        for module in network[1:]:
            module(IDS[:3]).detach()

    next_model = train_network(network, tmp_path / "second", read_rows, model.directory)
    for module in network:
        assert next_model[module.table].keys.tolist() == [0, 1, 2]
        np.testing.assert_array_equal(next_model[module.table].lookup([0, 1, 2]),
                                      model[module.table].lookup([0, 1, 2]))


def test_frozen_embedding_stores_the_initial_values_of_admitted_keys(tmp_path):
    network = torch.nn.ModuleList([spotps_torch.Embedding("rows", 4),
                                   spotps_torch.Embedding("frequent", 4, admission_count=2)])
    outputs = []
    model = train_network(
        network.requires_grad_(False), tmp_path / "out",
        lambda: outputs.extend(module(torch.tensor([1, 1, 2])) for module in network))
    assert outputs[0].all()
    np.testing.assert_array_equal(model["rows"].lookup([1, 1, 2]), outputs[0])
    assert model["frequent"].keys.tolist() == [1]


def discard_first_gradient(module):
    module(IDS).sum().backward()
    module.zero_grad(set_to_none=False)
    (2 * module(IDS)).sum().backward()


def delete_first_gradient(module):
    loss = module(IDS).sum()
    loss.backward(retain_graph=True)
    module.zero_grad(set_to_none=True)
    (2 * loss).backward()


def discard_last_gradient(module):
    module(IDS).sum().backward()
    module.zero_grad(set_to_none=False)


def delete_last_gradient(module):
    module(IDS).sum().backward()
    module.zero_grad(set_to_none=True)


def select_inputs(module):
    module(IDS).sum().backward(inputs=list(module.parameters()))


def inspect_gradient(module):
    torch.autograd.grad(module(IDS).sum(), list(module.parameters()))
    (2 * module(IDS)).sum().backward()


def accumulate_gradients(module):
    loss = module(IDS).mul_(3).sum() + module(IDS[:2]).sum()
    loss.backward(retain_graph=True)
    loss.backward()


def penalize_gradient(module):
    rows = module(IDS)
    (gradient,) = torch.autograd.grad((rows + 1).square().sum(), rows, create_graph=True)
    gradient.square().sum().backward()


def test_embedding_has_the_gradient_of_a_local_one(tmp_path):
    steps = [discard_first_gradient, delete_first_gradient, discard_last_gradient,
             delete_last_gradient, select_inputs, inspect_gradient, accumulate_gradients,
             penalize_gradient]
    network = torch.nn.ModuleList(spotps_torch.Embedding(step.__name__, 1, optimizer="add")
                                  for step in steps)
    model = train_network(network, tmp_path / "out",
                          lambda: [step(module) for step, module in zip(steps, network)])
    for step in steps:
        module = torch.nn.Embedding.from_pretrained(torch.zeros(4, 1), freeze=False)
        step(module)
        expected_rows = torch.zeros(4, 1) if module.weight.grad is None else module.weight.grad
        assert model[step.__name__].lookup(IDS.numpy()).tolist() == expected_rows.tolist(), step


@pytest.mark.parametrize("set_to_none", [False, True])
@pytest.mark.parametrize("adds_zero", [False, True])
def test_saved_gradients_are_restored_after_zero_grad(tmp_path, set_to_none, adds_zero):
    restored_weights = [(1, 2, 4), (1,), (2,), (4,)]
    network = torch.nn.ModuleList(spotps_torch.Embedding(f"rows{index}", 1, optimizer="add")
                                  for index in range(len(restored_weights)))

    def restore_gradients():
        for module, weights in zip(network, restored_weights):
            (parameter,) = module.parameters()
            gradients = {}
            for weight in (1, 2, 4):
                module.zero_grad(set_to_none=set_to_none)
                (weight * module(IDS)).sum().backward()
                gradients[weight] = parameter.grad.clone()
            terms = [gradients[weight] for weight in weights]
            parameter.grad = sum(terms) if adds_zero else sum(terms[1:], terms[0])

    model = train_network(network, tmp_path / "out", restore_gradients)
    assert [model[module.table].lookup([0]).item() for module in network] == [7, 1, 2, 4]


def test_concurrent_backward_passes_keep_all_gradients(tmp_path):
    network = spotps_torch.Embedding("rows", 1, optimizer="add")

    def run_backward_passes():
        losses = [(network(IDS) + network(IDS)).sum() for _ in range(2000)]
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(torch.Tensor.backward, losses))

    model = train_network(network, tmp_path / "out", run_backward_passes)
    assert model["rows"].lookup([0]) == 4000


def test_unit_runs_in_inference_mode(tmp_path):
    network = spotps_torch.Embedding("rows", 4)
    outputs = []

    def process_unit(unit):
        with torch.inference_mode(), spotps_torch.train_unit(network, unit):
            outputs.append(network(IDS))

    model, _ = run_custom_job(spotps.Job(spotps_torch.make_tables(network), 1, 1),
                              tmp_path / "out", process_unit)
    np.testing.assert_array_equal(model["rows"].lookup(IDS.numpy()), outputs[0])


def test_new_running_statistics_outside_dense_are_refused(tmp_path):
    new_norm, stored_norm, pretrained_norm = (torch.nn.BatchNorm1d(1, affine=False)
                                              for _ in range(3))
    pretrained_norm.running_mean += 1
    network = torch.nn.ModuleList([new_norm, spotps_torch.Dense("dense", stored_norm),
                                   pretrained_norm])
    inputs = IDS.float()[:, None]

    def process_unit(unit):
        with spotps_torch.train_unit(network, unit):
            for module in network[1:]:
                module(inputs)
        with pytest.raises(ValueError, match="'0.running_mean' is in no table"):
            with spotps_torch.train_unit(network, unit):
                new_norm(inputs)

    run_custom_job(spotps.Job(spotps_torch.make_tables(network), 1, 1), tmp_path / "out",
                   process_unit)


def test_network_is_converted_within_a_unit(tmp_path):
    network = spotps_torch.Embedding("rows", 1, optimizer="add")
    model = train_network(network, tmp_path / "out", lambda: network.double()(IDS).sum().backward())
    assert model["rows"].lookup([0]) == 1


def test_gradients_can_be_deep_copied(tmp_path):
    network = spotps_torch.Embedding("rows", 1, optimizer="add")

    def copy_gradients():
        network(IDS).sum().backward()
        (parameter,) = network.parameters()
        expected_gradient = parameter.grad.clone()
        gradient = copy.deepcopy(parameter.grad)
        gradient.zero_()
        assert parameter.grad.any() and parameter.grad.equal(expected_gradient)
        assert not gradient.any()

    assert train_network(network, tmp_path / "out", copy_gradients)["rows"].lookup([0]) == 1


def test_saved_float16_gradients_are_restored(tmp_path):
    network = spotps_torch.Embedding("rows", 1, optimizer="add").half()

    def sum_gradients():
        totals = [torch.zeros_like(parameter) for parameter in network.parameters()]
        for weight in (1, 2, 4):
            network.zero_grad()
            (weight * network(IDS)).sum().backward()
            for total, parameter in zip(totals, network.parameters()):
                total += parameter.grad
        for total, parameter in zip(totals, network.parameters()):
            parameter.grad = total

    assert train_network(network, tmp_path / "out", sum_gradients)["rows"].lookup([0]) == 7


def test_network_is_created_and_run_in_inference_mode(tmp_path):
    with torch.inference_mode():
        network = spotps_torch.Embedding("rows", 4)
        model = train_network(network, tmp_path / "out", lambda: network(IDS))
    assert model["rows"].keys.tolist() == IDS.tolist()


def test_zero_grad_discards_the_gradients_of_a_failed_backward_pass(tmp_path):
    embedding = spotps_torch.Embedding("rows", 2, optimizer="add", initial_stddev=0)

    def raise_error(gradient):
        raise RuntimeError("out of memory")

    def retry_backward():
        output = embedding(IDS)
        output.register_hook(raise_error)
        with pytest.raises(RuntimeError, match="out of memory"):
            (output.sum() + 5 * embedding(IDS).sum()).backward()
        embedding.zero_grad()
        embedding(IDS).sum().backward()

    model = train_network(embedding, tmp_path / "out", retry_backward)
    np.testing.assert_array_equal(model["rows"].lookup(IDS.numpy()), 1)


def test_backward_pass_adds_to_a_restored_gradient(tmp_path):
    network = spotps_torch.Embedding("rows", 1, optimizer="add")

    def run_backward_passes():
        network(IDS).sum().backward()
        gradients = [parameter.grad.clone() for parameter in network.parameters()]
        network.zero_grad()
        (8 * network(IDS)).sum().backward()
        for parameter, gradient in zip(network.parameters(), gradients):
            parameter.grad = gradient
        (2 * network(IDS)).sum().backward()

    assert train_network(network, tmp_path / "out", run_backward_passes)["rows"].lookup([0]) == 3


def test_embedding_trains_with_the_default_dtype_float16(tmp_path):
    torch.set_default_dtype(torch.float16)
    try:
        network = spotps_torch.Embedding("rows", 1, optimizer="add")
        model = train_network(network, tmp_path / "out", lambda: network(IDS).sum().backward())
    finally:
        torch.set_default_dtype(torch.float32)
    assert model["rows"].lookup([0]) == 1


def test_batched_gradients_of_all_parameters_do_not_raise(tmp_path):
    network = spotps_torch.Embedding("rows", 1, optimizer="add")

    def run_step():
        scores = network(IDS).flatten()
        torch.autograd.grad(scores, list(network.parameters()), torch.eye(len(IDS)),
                            is_grads_batched=True, retain_graph=True)
        scores.sum().backward()

    assert train_network(network, tmp_path / "out", run_step)["rows"].lookup([0]) == 1


def test_saved_gradients_load_as_plain_tensors(tmp_path):
    network = spotps_torch.Embedding("rows", 1, optimizer="add")

    def run_step():
        network(IDS).sum().backward()
        gradients = [parameter.grad for parameter in network.parameters()]
        torch.save(gradients + copy.deepcopy(gradients), tmp_path / "gradients")

    assert train_network(network, tmp_path / "out", run_step)["rows"].lookup([0]) == 1
    gradient, copied_gradient = torch.load(tmp_path / "gradients", weights_only=True)
    assert torch.equal(gradient, copied_gradient)
    assert vars(gradient) == vars(copied_gradient) == {}
