"""An embedding pushes the gradients of the backward passes that torch.nn.Embedding retains."""

import contextlib
import itertools
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

import spotps
from custom_jobs import run_custom_job

torch = pytest.importorskip("torch")
spotps_torch = pytest.importorskip("spotps.torch")
torch.set_num_threads(1)

KEY_COUNT = 40


def raise_error(gradient):
    raise RuntimeError("out of memory")


class Program:
    """Operations on the gradients of a network. Consecutive backward passes use different keys."""

    def __init__(self, network, first_key):
        self.network, self.first_key = network, first_key
        self.parameters = list(network.parameters())
        # As documented, arithmetic on gradients does not change those of a table's rows.
        is_local = isinstance(network[0], torch.nn.Embedding)
        self.scaled_parameters = self.parameters[1:] if is_local else self.parameters
        self.pass_count = 0
        self.has_assigned_gradients = False
        self.saved_gradients = [[None] * len(self.parameters)]
        self.random = random.Random(first_key)

    def compute_loss(self, hook=None):
        ids = torch.tensor([self.first_key + self.pass_count % KEY_COUNT])
        self.pass_count += 1
        rows = self.network[0](ids)
        if hook is not None:
            rows.register_hook(hook)
        return (rows.float().sum() + 2 * self.network[0](ids).float().sum()
                + sum(parameter.float().sum() for parameter in self.parameters[1:]))

    def list_gradients(self, parameters):
        return [parameter.grad for parameter in parameters if parameter.grad is not None]

    def run_backward(self):
        self.compute_loss().backward()
        self.has_assigned_gradients = False

    def fail_backward(self):
        with pytest.raises(RuntimeError, match="out of memory") as self.retained_error:
            self.compute_loss(raise_error).backward()

    def inspect_gradients(self):
        torch.autograd.grad(self.compute_loss(), self.parameters)

    def delete_gradients(self):
        self.network.zero_grad(set_to_none=True)

    def zero_gradients(self):
        self.network.zero_grad(set_to_none=False)

    def reset_gradients(self):
        self.network.zero_grad(set_to_none=self.has_assigned_gradients)

    def zero_embedding_gradient(self):
        self.network[0].zero_grad(set_to_none=False)

    def zero_with_foreach(self):
        torch.optim.SGD(self.parameters, 0.1, foreach=True).zero_grad(set_to_none=False)

    def zero_data(self):
        for gradient in self.list_gradients(self.parameters):
            gradient.data.zero_()

    def zero_before_backward(self):
        loss = self.compute_loss()
        self.zero_data()
        loss.backward()

    def save_gradients(self):
        self.saved_gradients.append([None if parameter.grad is None else parameter.grad.clone()
                                     for parameter in self.parameters])

    def restore_gradients(self):
        for parameter, gradient in zip(self.parameters, self.random.choice(self.saved_gradients)):
            if gradient is not None and parameter.grad is not None and self.random.random() < 0.5:
                parameter.grad.copy_(gradient)
            else:
                parameter.grad = None if gradient is None else gradient.clone()
                self.has_assigned_gradients = True

    def add_other_gradients(self):
        self.save_gradients()
        self.reset_gradients()
        self.run_backward()
        for parameter, gradient in zip(self.parameters, self.saved_gradients[-1]):
            if gradient is not None:
                parameter.grad += gradient

    def scale_gradients(self):
        factor = self.random.choice([1e-12, 1e-4, 0.5, 2])
        for gradient in self.list_gradients(self.scaled_parameters):
            gradient *= factor

    def clip_gradients(self):
        torch.nn.utils.clip_grad_norm_(self.scaled_parameters, 1e-3)

    def center_gradients(self):
        for gradient in self.list_gradients(self.scaled_parameters):
            gradient -= gradient.mean()

    def sparsify_gradients(self):
        for gradient in self.list_gradients(self.scaled_parameters):
            gradient[gradient.abs() < 1e-3] = 0

    def add_noise(self):
        generator = torch.Generator().manual_seed(1)
        for gradient in self.list_gradients(self.scaled_parameters):
            gradient += torch.randn(gradient.shape, generator=generator)


def check_sequences(output_directory, sequences, dtype=torch.float32, has_dense=True,
                    allows_discarded_passes=False):
    """Runs each sequence of Program's methods on its own keys, with both kinds of embedding."""
    def make_network(embedding):
        dense_modules = [spotps_torch.Dense("dense", torch.nn.Linear(2, 1))] if has_dense else []
        return torch.nn.ModuleList([embedding, *dense_modules]).to(dtype)

    def run_sequence(network, index, context):
        program = Program(network, index * KEY_COUNT)
        with context:
            for operation in sequences[index]:
                operation(program)

    def process_unit(unit):
        for index in range(len(sequences)):
            run_sequence(network, index, spotps_torch.train_unit(network, unit))

    network = make_network(spotps_torch.Embedding("rows", 1, optimizer="add"))
    model, _ = run_custom_job(spotps.Job(spotps_torch.make_tables(network), 1, 1),
                              output_directory, process_unit)
    for index, sequence in enumerate(sequences):
        keys = list(range(index * KEY_COUNT, (index + 1) * KEY_COUNT))
        embedding = torch.nn.Embedding(keys[-1] + 1, 1)
        run_sequence(make_network(embedding), index, contextlib.nullcontext())
        gradient = embedding.weight.grad
        expected_rows = [[0]] * KEY_COUNT if gradient is None else gradient[keys].tolist()
        rows = model["rows"].lookup(keys).tolist()
        if allows_discarded_passes:  # One pass has the gradient 3.
            expected_rows = [row if row == [3] else expected_row
                             for row, expected_row in zip(rows, expected_rows)]
        assert rows == expected_rows, (
            f"sequence {index}: {' '.join(operation.__name__ for operation in sequence)}")


@pytest.mark.parametrize("has_dense", [False, True])
@pytest.mark.parametrize("dtype", ["float32", "float64", "bfloat16", "float16"])
@pytest.mark.parametrize("has_ambiguous_zeros", [False, True])
def test_random_operations_give_the_gradient_of_a_local_embedding(tmp_path, dtype, has_dense,
                                                                  has_ambiguous_zeros):
    weights = {Program.run_backward: 10, Program.fail_backward: 2, Program.inspect_gradients: 1,
               Program.delete_gradients: 1, Program.zero_gradients: 1, Program.zero_with_foreach: 1,
               Program.zero_data: 1, Program.zero_before_backward: 1, Program.save_gradients: 5,
               Program.restore_gradients: 4, Program.add_other_gradients: 2,
               Program.scale_gradients: 3, Program.clip_gradients: 2}
    if dtype == "float16":
        del weights[Program.clip_gradients]  # PyTorch 1.13 lacks it on a CPU.
    if not has_ambiguous_zeros:
        weights[Program.reset_gradients] = sum(map(weights.pop, [
            Program.zero_gradients, Program.zero_with_foreach, Program.zero_data,
            Program.zero_before_backward]))
    sequences = [random.Random(seed).choices(list(weights), weights.values(), k=1 + seed % 40)
                 for seed in range(120)]
    check_sequences(tmp_path / "out", sequences, getattr(torch, dtype), has_dense,
                    allows_discarded_passes=has_ambiguous_zeros)


def test_reset_discards_any_number_of_backward_passes(tmp_path):
    check_sequences(tmp_path / "out", [
        [Program.run_backward] * 300 + [reset] + [Program.run_backward] * pass_count
        + [Program.clip_gradients]
        for reset in (Program.delete_gradients, Program.zero_gradients)
        for pass_count in (0, 1, 300)])


def test_sum_of_gradients_keeps_any_number_of_backward_passes(tmp_path):
    def add_saved_gradients(program):
        for parameter, gradient in zip(program.parameters, program.saved_gradients[-1]):
            parameter.grad += gradient

    passes = [Program.run_backward] * 300
    check_sequences(tmp_path / "out", [
        [*passes, Program.save_gradients, Program.delete_gradients, *passes, add_saved_gradients]])


def test_arithmetic_on_gradients_discards_no_backward_pass(tmp_path):
    check_sequences(tmp_path / "out", [
        [Program.run_backward, Program.zero_embedding_gradient]
        + [Program.run_backward, Program.clip_gradients] * 20,
        [Program.run_backward, Program.center_gradients] * 20,
        [Program.run_backward, Program.sparsify_gradients] * 20])


def keep_largest_value(values):
    indexes = values.flatten().abs().topk(1).indices
    return torch.zeros_like(values).put_(indexes, values.take(indexes))


COMPRESSIONS = [
    keep_largest_value, torch.sign, torch.neg, torch.clone,
    lambda values: values.half().float(),
    lambda values: values * (values.abs() > 0.5),
    lambda values: values.masked_fill(values.abs() < 100, 0),
    lambda values: values.masked_fill(torch.rand_like(values) < 0.5, 0),
    lambda values: values * (torch.rand_like(values) < 0.5),
    lambda values: values + torch.randn_like(values),
    lambda values: (values * 10).to(torch.int8) / 10,
    lambda values: values - values.mean(-1, keepdim=True),
    lambda values: (values - values.mean()) / (values.std(unbiased=False) + 1e-30)]


@pytest.mark.parametrize("has_dense", [False, True])
def test_compression_of_gradients_discards_no_backward_pass(tmp_path, has_dense):
    def list_sequences(first_function, second_function):
        def compress_gradients(program):
            for parameter in program.scaled_parameters:
                parameter.grad = second_function(first_function(parameter.grad))

        def sum_saved_gradients(program):
            for parameter, *gradients in zip(program.parameters, *program.saved_gradients[1:]):
                parameter.grad = sum(gradients)

        return [[Program.run_backward] * 3 + [compress_gradients],
                [Program.run_backward, compress_gradients] * 2 + [Program.add_other_gradients],
                [Program.add_other_gradients] * 3 + [compress_gradients],
                [Program.run_backward, compress_gradients, Program.save_gradients,
                 Program.delete_gradients] * 3 + [sum_saved_gradients]]

    torch.manual_seed(1)
    check_sequences(tmp_path / "out", [
        sequence for functions in itertools.product(COMPRESSIONS, repeat=2)
        for sequence in list_sequences(*functions)], has_dense=has_dense)


def test_concurrent_backward_pass_restores_no_discarded_one(tmp_path):
    def interleave_passes(program):
        def run_other_pass(*_):
            if losses:
                with ThreadPoolExecutor(1) as pool:
                    pool.submit(losses.pop().backward).result()

        # This hook precedes the embedding's, and follows the change of the parameter's gradient.
        losses = []
        accumulator = program.parameters[0].clone().grad_fn.next_functions[0][0]
        with accumulator.register_hook(run_other_pass):
            program.run_backward()
            program.zero_gradients()
            losses.append(program.compute_loss())
            program.run_backward()
        assert not losses

    check_sequences(tmp_path / "out", [[interleave_passes]])


def test_restored_zeros_discard_a_backward_pass_beside_dense_gradients(tmp_path):
    def restore_last_gradients(program):
        for parameter, gradient in zip(program.parameters, program.saved_gradients[-1]):
            parameter.grad = gradient

    check_sequences(tmp_path / "out", [
        [Program.run_backward, Program.zero_embedding_gradient, Program.save_gradients,
         Program.run_backward, restore_last_gradients]])


def test_noise_discards_no_backward_pass(tmp_path):
    check_sequences(tmp_path / "out", [
        [Program.run_backward, Program.add_noise] * 3,
        [Program.add_other_gradients] * 3 + [Program.add_noise]])


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/noise-restores-discarded-gradient.md")
@pytest.mark.parametrize("operation", [Program.add_noise, Program.sparsify_gradients,
                                       Program.center_gradients])
def test_noise_restores_no_discarded_backward_pass(tmp_path, operation):
    check_sequences(tmp_path / "out", [
        [Program.run_backward, Program.zero_gradients, Program.run_backward, operation]])


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/zero-grad-keeps-failed-backward.md")
@pytest.mark.parametrize("reset", [Program.zero_data, Program.zero_with_foreach])
def test_unobserved_reset_discards_a_backward_pass(tmp_path, reset):
    check_sequences(tmp_path / "out", [[Program.run_backward, reset, Program.run_backward]])
