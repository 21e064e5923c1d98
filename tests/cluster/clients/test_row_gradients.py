"""An embedding pushes the gradient that torch.nn.Embedding holds after the same operations."""

import contextlib
import copy
import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import spotps
from custom_jobs import run_custom_job

torch = pytest.importorskip("torch")
spotps_torch = pytest.importorskip("spotps.torch")
checkpoint = pytest.importorskip("torch.utils.checkpoint").checkpoint
torch.set_num_threads(1)

KEY_COUNT = 40
IDS = torch.arange(5)


@pytest.fixture
def few_spare_rows(monkeypatch):
    """An embedding's parameter starts with two rows, so lookups make it grow."""
    monkeypatch.setattr(spotps_torch.embedding, "SPARE_VALUE_COUNT", 0)


def run_unit(network, output_directory, process_unit):
    job = spotps.Job(spotps_torch.make_tables(network), 1, 1)
    return run_custom_job(job, output_directory, process_unit)[0]


def raise_error(gradient):
    raise RuntimeError("out of memory")


class Program:
    """Operations on the gradients of a network. Consecutive lookups share one of their keys."""

    def __init__(self, network, seed):
        self.network, self.first_key = network, seed * KEY_COUNT
        self.parameters = list(network.parameters())
        self.optimizers = [torch.optim.SGD(self.parameters, 0.1, foreach=uses_foreach)
                           for uses_foreach in (False, True)]
        self.lookup_count = 0
        self.saved_gradients = [[None] * len(self.parameters)]
        self.random = random.Random(seed)

    def look_up_rows(self):
        self.lookup_count += 1
        return self.network[0](self.first_key + (self.lookup_count + IDS[:2]) % KEY_COUNT)

    def compute_loss(self):
        return ((self.look_up_rows() + 1).square().sum() + 3 * self.look_up_rows().sum()
                + sum(parameter.sum() for parameter in self.parameters[1:]))

    def list_gradients(self):
        return [parameter.grad for parameter in self.parameters if parameter.grad is not None]

    def run_backward(self):
        self.compute_loss().backward()

    def run_backward_twice(self):
        loss = self.compute_loss()
        loss.backward(retain_graph=True)
        (loss + self.compute_loss()).backward()

    def run_checkpoint(self):
        scale = torch.ones((), requires_grad=True)
        ids = self.first_key + torch.randperm(
            KEY_COUNT, generator=torch.Generator().manual_seed(self.lookup_count))[:9]
        loss = self.compute_loss() + checkpoint(lambda factor: factor * self.network[0](ids).sum(),
                                                scale, use_reentrant=True)
        (loss + self.compute_loss()).backward()

    def add_penalty(self):
        parameter = self.parameters[0]
        # Its gradient is 0, because that of a row that is not looked up is not pushed.
        (0 * parameter.sum() + self.compute_loss() + parameter.square().sum()).backward()

    def fail_backward(self):
        loss = self.compute_loss()
        rows = self.look_up_rows()
        rows.register_hook(raise_error)
        with pytest.raises(RuntimeError, match="out of memory") as self.retained_error:
            (loss + rows.sum()).backward()
        del self.retained_error

    def select_inputs(self):
        self.compute_loss().backward(inputs=self.parameters[:1])

    def inspect_gradients(self):
        torch.autograd.grad(self.compute_loss(), self.parameters)

    def assign_gradients(self):
        gradients = torch.autograd.grad(self.compute_loss(), self.parameters)
        for parameter, gradient in zip(self.parameters, gradients):
            parameter.grad = gradient.clone(memory_format=torch.contiguous_format)

    def call_zero_grad(self):
        owner = self.random.choice([self.network, self.network[0], *self.optimizers])
        owner.zero_grad(set_to_none=self.random.random() < 0.5)

    def zero_data(self):
        for gradient in self.list_gradients():
            gradient.data.zero_()

    def zero_before_backward(self):
        gradients = self.list_gradients()
        loss = self.compute_loss()
        for gradient in gradients:
            gradient.zero_()
        loss.backward()

    def save_gradients(self):
        self.saved_gradients.append(copy.deepcopy([each.grad for each in self.parameters]))

    def restore_gradients(self):
        for parameter, gradient in zip(self.parameters, self.random.choice(self.saved_gradients)):
            parameter.grad = copy.deepcopy(gradient)

    def add_saved_gradients(self):
        for parameter, gradient in zip(self.parameters, self.saved_gradients[-1]):
            if gradient is not None and parameter.grad is not None:
                parameter.grad = sum([parameter.grad, gradient])

    def scale_gradients(self):
        factor = self.random.choice([1e-4, 0.5, -2])
        for gradient in self.list_gradients():
            gradient *= factor

    def clip_norm(self):
        torch.nn.utils.clip_grad_norm_(self.parameters, 0.7)

    def clip_values(self):
        for gradient in self.list_gradients():
            gradient.clamp_(-2.5, 2.5)

    def sparsify_gradients(self):
        for gradient in self.list_gradients():
            gradient[gradient.abs() < 2.1] = 0


FIXED_SHAPE_OPERATIONS = [Program.save_gradients, Program.restore_gradients,
                          Program.add_saved_gradients]
OPERATIONS = [*[Program.run_backward] * 4, Program.run_backward_twice, Program.run_checkpoint,
              Program.add_penalty, Program.fail_backward, Program.call_zero_grad,
              Program.call_zero_grad, Program.zero_data, Program.zero_before_backward,
              Program.scale_gradients, Program.clip_norm, Program.clip_values,
              Program.sparsify_gradients, Program.select_inputs, Program.inspect_gradients,
              Program.assign_gradients]


def check_sequences(output_directory, sequences):
    """Runs each sequence of Program's methods on its own keys, with both kinds of embedding."""
    def make_network(embedding):
        return torch.nn.ModuleList([embedding, spotps_torch.Dense("dense", torch.nn.Linear(2, 1))])

    def run_sequence(network, index, context):
        program = Program(network, index)
        with context:
            for operation in sequences[index]:
                operation(program)

    def process_unit(unit):
        for index in range(len(sequences)):
            run_sequence(network, index, spotps_torch.train_unit(network, unit))

    network = make_network(spotps_torch.Embedding("rows", 1, optimizer="add"))
    model = run_unit(network, output_directory, process_unit)
    for index, sequence in enumerate(sequences):
        keys = list(range(index * KEY_COUNT, (index + 1) * KEY_COUNT))
        embedding = torch.nn.Embedding.from_pretrained(torch.zeros(keys[-1] + 1, 1), freeze=False)
        run_sequence(make_network(embedding), index, contextlib.nullcontext())
        gradient = embedding.weight.grad
        np.testing.assert_allclose(
            model["rows"].lookup(keys), 0 if gradient is None else gradient[keys], rtol=1e-4,
            err_msg=f"sequence {index}: {' '.join(operation.__name__ for operation in sequence)}")


def draw_sequences(operations):
    return [random.Random(seed).choices(operations, k=1 + seed % 30) for seed in range(200)]


def test_random_operations_give_the_gradient_of_a_local_embedding(tmp_path):
    check_sequences(tmp_path / "out", draw_sequences(OPERATIONS + FIXED_SHAPE_OPERATIONS))


def test_random_operations_give_that_gradient_while_the_parameter_grows(tmp_path, few_spare_rows):
    check_sequences(tmp_path / "out", draw_sequences(OPERATIONS))


@pytest.mark.parametrize("reset", [Program.zero_data, Program.call_zero_grad])
def test_unobserved_reset_discards_a_backward_pass(tmp_path, reset):
    check_sequences(tmp_path / "out", [[Program.run_backward] * 300 + [reset, Program.run_backward]]
                    + [[Program.run_backward, reset, Program.run_backward]] * 30)


def test_noise_restores_no_discarded_backward_pass(tmp_path):
    network = spotps_torch.Embedding("rows", 1, optimizer="add")
    noise = torch.randn(network.table_rows.shape, generator=torch.Generator().manual_seed(1))

    def process_unit(unit):
        with spotps_torch.train_unit(network, unit):
            (100 * network(IDS)).sum().backward()
            network.zero_grad(set_to_none=False)
            network(IDS).sum().backward()
            network.table_rows.grad += noise

    table = run_unit(network, tmp_path / "out", process_unit)["rows"]
    np.testing.assert_array_equal(table.values, 1 + noise[:len(IDS)])


def test_hook_of_a_growing_parameter_sees_each_gradient_once(tmp_path, few_spare_rows):
    network = spotps_torch.Embedding("rows", 1, optimizer="add")
    network.table_rows.register_hook(lambda gradient: gradient / 2)

    def process_unit(unit):
        with spotps_torch.train_unit(network, unit):
            penalty = 8 * network.table_rows.sum()  # Of the first two rows.
            (penalty + sum(network(IDS[:count]).sum() for count in (1, 3, 5))).backward()

    table = run_unit(network, tmp_path / "out", process_unit)["rows"]
    assert table.values.ravel().tolist() == [5.5, 5, 1, 0.5, 0.5]


def test_hook_of_a_growing_parameter_clips_the_sum_of_all_uses(tmp_path, few_spare_rows):
    network = spotps_torch.Embedding("rows", 1, optimizer="add")
    parameter = network.table_rows
    parameter.register_hook(lambda gradient: gradient.clamp(max=3.5))

    def process_unit(unit):
        with spotps_torch.train_unit(network, unit):
            loss = sum(network(IDS[:count]).sum() for count in (1, 3, 5))
            (loss + parameter.T.sum() / 2 + torch.cat(tensors=[parameter]).sum() / 2).backward()
        assert type(parameter) is torch.nn.Parameter

    table = run_unit(network, tmp_path / "out", process_unit)["rows"]
    assert table.values.ravel().tolist() == [3.5, 3, 3, 2, 2]


def test_gradient_of_a_growing_parameter_is_differentiable(tmp_path, few_spare_rows):
    network = spotps_torch.Embedding("rows", 1, optimizer="add")

    def process_unit(unit):
        with spotps_torch.train_unit(network, unit):
            loss = sum((network(IDS[:count]) + 1).square().sum() for count in (2, 5))
            (gradient,) = torch.autograd.grad(loss, network.table_rows, create_graph=True)
            gradient.square().sum().backward()

    table = run_unit(network, tmp_path / "out", process_unit)["rows"]
    assert table.values.ravel().tolist() == [32, 32, 8, 8, 8]


def test_concurrent_passes_keep_all_gradients_while_the_parameter_grows(tmp_path, few_spare_rows):
    network = spotps_torch.Embedding("rows", 64, optimizer="add", initial_stddev=0)

    def run_pass(index):
        (network(IDS).sum() + network(torch.tensor([5 + index])).sum()).backward()

    def process_unit(unit):
        with spotps_torch.train_unit(network, unit), ThreadPoolExecutor(4) as pool:
            list(pool.map(run_pass, range(1000)))

    table = run_unit(network, tmp_path / "out", process_unit)["rows"]
    assert table.values.tolist() == [[1000] * 64] * 5 + [[1] * 64] * 1000


def test_operations_that_would_lose_a_gradient_raise(tmp_path, few_spare_rows):
    network = spotps_torch.Embedding("rows", 1, optimizer="add")
    parameter = network.table_rows

    def process_unit(unit):
        with pytest.raises(RuntimeError, match="size"), spotps_torch.train_unit(network, unit):
            total = torch.zeros_like(parameter)
            network(IDS).sum().backward()
            total += parameter.grad
        with pytest.raises(RuntimeError, match="inplace"), spotps_torch.train_unit(network, unit):
            (parameter.square().sum() + network(IDS).sum()).backward()
        with pytest.raises(spotps.Error, match="'rows' was replaced"):
            with spotps_torch.train_unit(network, unit):
                network.table_rows = torch.nn.Parameter(parameter.detach())
        network.table_rows = parameter
        with spotps_torch.train_unit(network, unit):
            loss = network(IDS).sum()
        with pytest.raises(spotps.Error, match="after their train_unit has ended"):
            with spotps_torch.train_unit(network, unit):
                loss.backward()

    assert not run_unit(network, tmp_path / "out", process_unit)["rows"].values.any()


def test_selected_inputs_get_the_gradient_of_a_lookup_before_growth(tmp_path, few_spare_rows):
    network = spotps_torch.Embedding("rows", 1, optimizer="add")

    def process_unit(unit):
        with spotps_torch.train_unit(network, unit):
            loss = network(IDS[:2]).sum()
            network(IDS)
            loss.backward(inputs=[network.table_rows])

    assert run_unit(network, tmp_path / "out", process_unit)["rows"].lookup([0]) == 1


@pytest.mark.parametrize("passes_view", [True, pytest.param(False, marks=pytest.mark.xfail(
    strict=True, raises=RuntimeError,
    reason="journal/bugs/custom-function-refuses-grown-rows.md"))])
def test_custom_function_takes_a_grown_parameter(tmp_path, few_spare_rows, passes_view):
    network = spotps_torch.Embedding("rows", 1, optimizer="add")

    def process_unit(unit):
        with spotps_torch.train_unit(network, unit):
            loss = network(IDS[:2]).sum() + network(IDS).sum()
            rows = network.table_rows[:] if passes_view else network.table_rows
            (loss + checkpoint(torch.sum, rows, use_reentrant=True)).backward()

    table = run_unit(network, tmp_path / "out", process_unit)["rows"]
    assert table.values.ravel().tolist() == [3, 3, 2, 2, 2]


@pytest.mark.parametrize("method_name", ["view_as", "expand_as"])
def test_hook_of_the_accumulator_gets_the_gradient(tmp_path, few_spare_rows, method_name):
    """get_gradient_edge and register_multi_grad_hook find the accumulator in this way."""
    network = spotps_torch.Embedding("rows", 1, optimizer="add")
    parameter, gradients = network.table_rows, []

    def process_unit(unit):
        with spotps_torch.train_unit(network, unit):
            alias = getattr(parameter, method_name)(parameter)
            accumulator = alias.grad_fn.next_functions[0][0]
            accumulator.register_hook(lambda *_: gradients.append(parameter.grad[:5, 0].tolist()))
            loss = network(IDS[:2]).sum() + network(IDS).sum()
            (loss + getattr(parameter, method_name)(parameter).sum()).backward()

    run_unit(network, tmp_path / "out", process_unit)
    assert gradients == [[3, 3, 2, 2, 2]]


@pytest.mark.skipif(not hasattr(torch, "func"), reason="requires PyTorch 2")
def test_function_transform_reads_the_parameter(tmp_path):
    network = spotps_torch.Embedding("rows", 1, optimizer="add")

    def process_unit(unit):
        with spotps_torch.train_unit(network, unit):
            loss = network(IDS).sum()
            penalties = torch.func.vmap(lambda scale: (scale * network.table_rows).sum())(IDS)
            (loss + penalties.sum()).backward()

    table = run_unit(network, tmp_path / "out", process_unit)["rows"]
    assert table.values.ravel().tolist() == [11] * 5


def test_size_queries_do_not_restrict_the_first_growth(tmp_path, few_spare_rows):
    network = spotps_torch.Embedding("rows", 1, optimizer="add")
    parameter = network.table_rows

    def process_unit(unit):
        with spotps_torch.train_unit(network, unit):
            assert (parameter.numel(), parameter.size(), parameter.dim()) == (2, (2, 1), 2)
            (network(IDS).sum() + checkpoint(torch.sum, parameter, use_reentrant=True)).backward()

    assert run_unit(network, tmp_path / "out", process_unit)["rows"].values.tolist() == [[2]] * 5


def test_lookups_read_the_parameter(tmp_path):
    network = spotps_torch.Embedding("rows", 1, optimizer="add", padding_idx=1)

    def process_unit(unit):
        with spotps_torch.train_unit(network, unit):
            network(IDS[:3])
            network.table_rows.data += 2
            with torch.no_grad():
                assert network(IDS).ravel().tolist() == [2, 0, 2, 0, 0]
            assert network(IDS).ravel().tolist() == [2, 0, 2, 0, 0]
            network.table_rows.data[:2] -= 2

    run_unit(network, tmp_path / "out", process_unit)


def test_field_embedding_pushes_the_clipped_gradient_of_all_its_uses(tmp_path):
    network = spotps_torch.FieldEmbedding("rows", 2, optimizer="add", initial_stddev=1)
    other_examples = next(spotps.read_examples("synthetic:rows=20,real_values,held_out"))
    expected_rows = {}

    def compute_loss(look_up_fields, penalty, examples):
        sums = look_up_fields(examples)
        (slopes,) = torch.autograd.grad(sums.sin().sum(), sums, create_graph=True)
        return penalty + slopes.sum() + look_up_fields(other_examples).square().sum()

    def process_unit(unit):
        keys = np.union1d(unit.examples.distinct_keys, other_examples.distinct_keys)
        rows = torch.from_numpy(unit.pull("rows", keys)).requires_grad_()

        def look_up_fields(examples):
            indexes = (torch.repeat_interleave(torch.from_numpy(examples.offsets).diff()),
                       torch.from_numpy(examples.fields))
            values = torch.from_numpy(examples.values)[:, None]
            terms = rows[np.searchsorted(keys, examples.keys)] * values
            return torch.zeros(len(examples), 39, 2).index_put(indexes, terms, accumulate=True)

        penalty = rows[np.searchsorted(keys, unit.examples.distinct_keys)].norm()
        compute_loss(look_up_fields, penalty, unit.examples).backward()
        torch.nn.utils.clip_grad_norm_(rows, 10)
        expected_rows.update(zip(keys.tolist(), (rows + rows.grad).tolist()))
        with spotps_torch.train_unit(network, unit):
            compute_loss(network, (network.table_rows + 0).norm(), unit.examples).backward()
            torch.nn.utils.clip_grad_norm_(network.parameters(), 10)

    job = spotps.Job(spotps_torch.make_tables(network), data="synthetic:rows=20,real_values")
    table = run_custom_job(job, tmp_path / "out", process_unit, ["--unit-size=20"])[0]["rows"]
    assert table.keys.tolist() == list(expected_rows)
    np.testing.assert_allclose(table.values, list(expected_rows.values()), atol=1e-5)
