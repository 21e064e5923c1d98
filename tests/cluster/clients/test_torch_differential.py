"""Random networks and training idioms give the model that PyTorch, or the manual's formula, gives.

Each step of the reference takes its gradient at the values that the unit pulled. Rounding errors
therefore add up instead of being amplified, and each format has a bound.
"""

import contextlib
import copy
import random

import numpy as np
import pytest

import spotps
from custom_jobs import run_custom_job

torch = pytest.importorskip("torch")
spotps_torch = pytest.importorskip("spotps.torch")
torch.set_num_threads(1)

SEEDS = range(8)
CLOCK_COUNT = 12
ID_COUNT = 40
LEARNING_RATE = 0.02
WEIGHT_DECAY = 2
TOLERANCE = 2e-5
# The largest error of a pull and of a push, relative to the largest magnitude.
WIRE_ERRORS = {"float32": (0, 0), "bfloat16": (2**-8, 2**-8), "int8": (1 / 250, 1 / 125),
               "int4": (1 / 250, 1.01 / 7), "int2": (1.27 / 31, 1.27 / 3)}
STORAGE_ERRORS = {None: 0, "float16": 2**-10, "bfloat16": 2**-7}


class Layers(torch.nn.Module):
    """Its linear layers have too few outputs to be preconditioned."""

    def __init__(self, generator, width):
        super().__init__()
        self.offsets = torch.nn.Embedding(ID_COUNT, width)
        self.body = torch.nn.Sequential()
        for _ in range(generator.randint(1, 3)):
            input_count, width = width, generator.randint(3, 7)
            self.body.append(torch.nn.Linear(input_count, width, bias=generator.random() < 0.7))
            self.body.append(generator.choice([torch.nn.LayerNorm, torch.nn.BatchNorm1d,
                                               torch.nn.PReLU, torch.nn.Identity])(width))
            self.body.append(torch.nn.Tanh())
        self.heads = torch.nn.ModuleList(torch.nn.Linear(width, 1) for _ in range(2))
        for parameter in self.parameters():  # Every storage holds them, so any may be frozen.
            parameter.data = (64 * parameter.data).round().clamp(-128, 128) / 64

    def forward(self, rows, ids, head_index):
        return self.heads[head_index](self.body(rows + self.offsets(ids)))


def run_step(network, seed, cleanup):
    """Computes gradients with idioms that seed selects. network is an embedding and its Layers."""
    generator = random.Random(seed)
    parameters = list(network.parameters())

    def compute_loss():
        ids = torch.tensor(generator.choices(range(generator.randint(1, ID_COUNT)), k=12))
        rows = torch.cat([network[0](part) for part in ids.split(generator.randint(1, 12))])
        return (network[1](rows, ids, int(generator.random() < 0.2)) - ids % 3).square().mean()

    trained_parameters = [parameter for parameter in parameters if parameter.requires_grad]
    if generator.random() < 0.4:
        for parameter in trained_parameters:
            cleanup.enter_context(parameter.register_hook(lambda grad: grad.clamp(-0.05, 0.05)))
    for _ in range(generator.randint(1, 3)):
        if generator.random() < 0.2:
            network.zero_grad(set_to_none=generator.random() < 0.5)
        loss = compute_loss() + 0 * sum(parameter.sum() for parameter in trained_parameters[:1])
        idiom = generator.randrange(5)
        if idiom == 0:
            compute_loss()  # No pass reaches its lookups.
            loss.backward(inputs=trained_parameters[::2])
        elif idiom == 1:
            gradients = torch.autograd.grad(loss + compute_loss(), trained_parameters,
                                            allow_unused=True)
            for parameter, gradient in zip(trained_parameters, gradients):
                parameter.grad = None if gradient is None else gradient.clone()
        elif idiom == 2:
            (loss + 0.1 * parameters[-1].square().sum()).backward()
        else:
            loss.backward()
    if generator.random() < 0.3:
        torch.nn.utils.clip_grad_norm_(parameters, 0.5)


class Formula:
    """An optimizer that PyTorch lacks. step_parameters(parameters, state) follows the manual."""

    def __init__(self, groups, step_parameters):
        self.states = [(group, {}) for group in groups]
        self.step_parameters = step_parameters
        self.clock = 0

    def step(self):
        with torch.no_grad():
            for group, state in self.states:
                if any(parameter.grad is not None for parameter in group):
                    self.step_parameters(group, state, self.clock)


def step_rowwise_adagrad(group, state, _):
    gradient = group[0].grad
    state["sums"] = state.get("sums", 1) + gradient.square().mean(1, keepdim=True)
    group[0] -= LEARNING_RATE * gradient / state["sums"].sqrt()


def step_adam_rows(group, state, _):
    for index, gradient in enumerate(group[0].grad):
        if index not in state:
            row = group[0].data[index]
            state[index] = row, torch.optim.AdamW([row], LEARNING_RATE, weight_decay=WEIGHT_DECAY)
        if gradient.any():
            state[index][0].grad = gradient
            state[index][1].step()


def orthogonalize_matrix(matrix):
    matrix = matrix.double() / matrix.double().norm()
    for _ in range(5 if min(matrix.shape) > 1 else 0):
        gram = matrix @ matrix.T
        matrix = 3.4445 * matrix + (2.0315 * gram @ gram - 4.775 * gram) @ matrix
    return matrix.float()


def step_muon(group, state, clock):
    """group is a layer's weight and bias, or a vector."""
    is_layer = getattr(group[0], "is_layer", False)
    row_count = len(group[0]) if is_layer else 1
    directions, updated_indexes = [], []
    for index, parameter in enumerate(group):
        direction = torch.zeros_like(parameter)
        if parameter.grad is not None and parameter.grad.any():
            momentum = 0.9 * state.get(index, 0) + 0.1 * parameter.grad
            state[index] = momentum * (momentum.abs() >= 1e-12)
            direction = 0.9 * state[index] + 0.1 * parameter.grad
            updated_indexes.append(index)
        directions.append(direction.view(row_count, -1))
    if not updated_indexes:
        return
    matrix = orthogonalize_matrix(torch.cat(directions, 1))
    scale = (row_count / matrix.shape[1])**0.5 if is_layer else matrix.numel()**0.5 / 16
    steps = matrix.split([direction.shape[1] for direction in directions], 1)
    for index in updated_indexes:
        decay = is_layer * WEIGHT_DECAY / 250 * group[index] * (state[index] != 0)
        group[index] -= (1 - clock / CLOCK_COUNT) * (
            LEARNING_RATE / 250**0.5 * scale * steps[index].reshape(group[index].shape) + decay)


def make_optimizer(name, module):
    parameters = list(module.parameters())
    if name == "sgd":
        return torch.optim.SGD(parameters, LEARNING_RATE)
    if name == "adagrad":
        return torch.optim.Adagrad(parameters, LEARNING_RATE, initial_accumulator_value=1, eps=0)
    if name == "rowwise-adagrad":
        return Formula([parameters], step_rowwise_adagrad)
    if name == "adam" and isinstance(module, torch.nn.Embedding):
        return Formula([parameters], step_adam_rows)
    if name == "adam":
        return torch.optim.AdamW(parameters, LEARNING_RATE, weight_decay=WEIGHT_DECAY)
    groups = []
    for submodule in module.modules():
        own_parameters = list(submodule.parameters(recurse=False))
        if isinstance(submodule, torch.nn.Linear):
            submodule.weight.is_layer = True
            groups.append(own_parameters)
        else:
            groups += [[parameter] for parameter in own_parameters]
    return Formula(groups, step_muon)


def make_options(optimizer, wire, storage):
    return {"optimizer": optimizer, "learning_rate": LEARNING_RATE, "wire": wire,
            **({"storage": storage} if storage else {}),
            **({"weight_decay": WEIGHT_DECAY} if optimizer in ("adam", "muon") else {})}


class Comparison:
    """One random network in its tables, and the same network in PyTorch."""

    def __init__(self, seed, optimizers, wire, storage):
        self.seed, self.storage_error = seed, STORAGE_ERRORS[storage]
        torch.manual_seed(seed)
        generator = random.Random(seed)
        width = generator.randint(2, 9)
        layers = Layers(generator, width)
        self.wires = [wire, wire if wire == "bfloat16" else "float32"]
        self.network = torch.nn.ModuleList([
            spotps_torch.Embedding(f"rows{seed}", width, initial_stddev=0,
                                   **make_options(optimizers[0], wire, storage)),
            spotps_torch.Dense(f"dense{seed}", copy.deepcopy(layers),
                               **make_options(optimizers[1], self.wires[1], storage))])
        self.tables = spotps_torch.make_tables(self.network)
        # muon's formula is that of whole layers. The other optimizers' blocks must not matter.
        dimension = 512 if optimizers[1] == "muon" else generator.choice([3, 17, 64, 512])
        table = self.tables[1]
        self.tables[1] = spotps.Table(table.name, "float32", dimension, table.optimizer,
                                      table.options)
        self.reference = torch.nn.ModuleList([
            torch.nn.Embedding.from_pretrained(torch.zeros(ID_COUNT, width), freeze=False), layers])
        self.optimizers = list(map(make_optimizer, optimizers, self.reference))
        self.error_bounds = [TOLERANCE, TOLERANCE]

    def check_values(self, index, values, expected_values, is_pulled):
        magnitude = max(float(each.detach().abs().max())
                        for each in self.reference[index].parameters())
        bound = self.error_bounds[index]
        bound += is_pulled * WIRE_ERRORS[self.wires[index]][0] * (magnitude + bound)
        torch.testing.assert_close(values, expected_values, atol=bound, rtol=0,
                                   msg=lambda text: f"seed {self.seed}, module {index}: {text}")

    def process_unit(self, unit):
        seed = self.seed * CLOCK_COUNT + unit.clock
        generator = random.Random(-seed)
        for pair in list(zip(self.network.parameters(), self.reference.parameters()))[:-1]:
            is_trained = generator.random() < 0.7
            for parameter in pair:
                parameter.requires_grad_(is_trained)
        is_skipped = generator.random() < 0.15
        pulled_rows = []
        with contextlib.ExitStack() as cleanup:
            cleanup.enter_context(self.network[0].register_forward_hook(
                lambda module, inputs, rows: pulled_rows.append(rows.detach())))
            if is_skipped:
                cleanup.enter_context(pytest.raises(ValueError, match="expected a finite value"))
            with spotps_torch.train_unit(self.network, unit):
                run_step(self.network, seed, cleanup)
                if is_skipped:
                    self.network[1].module.heads[1].bias.grad = torch.tensor([torch.inf])
        if not is_skipped:
            self.step_reference(seed, unit.clock, pulled_rows)

    def step_reference(self, seed, clock, pulled_rows):
        def substitute_rows(module, inputs, rows):
            self.check_values(0, pulled_rows[0], rows.detach(), is_pulled=True)
            return pulled_rows.pop(0) + (rows - rows.detach())

        self.reference.zero_grad(set_to_none=True)
        pulled_network = copy.deepcopy(self.reference)
        for parameter, pulled in zip(pulled_network[1].parameters(), self.network[1].parameters()):
            self.check_values(1, pulled.detach(), parameter.detach(), is_pulled=True)
            parameter.data.copy_(pulled.detach())
        pulled_network[0].register_forward_hook(substitute_rows)
        with contextlib.ExitStack() as cleanup:
            run_step(pulled_network, seed, cleanup)
        for buffer, changed in zip(self.reference.buffers(), pulled_network.buffers()):
            buffer.copy_(changed)
        for index, optimizer in enumerate(self.optimizers):
            pairs = list(zip(self.reference[index].parameters(),
                             pulled_network[index].parameters()))
            for parameter, pulled in pairs:
                parameter.grad = pulled.grad
            optimizer.clock = clock
            optimizer.step()
            max_gradient = max((float(each.grad.abs().max()) for each, _ in pairs
                                if each.grad is not None), default=0)
            self.error_bounds[index] += (
                LEARNING_RATE * WIRE_ERRORS[self.wires[index]][1] * max_gradient
                + self.storage_error * max(float(each.detach().abs().max()) for each, _ in pairs))

    def check_model(self, model):
        spotps_torch.attach_model(self.network, model)
        self.check_values(0, self.network[0](torch.arange(ID_COUNT)),
                          self.reference[0].weight.detach(), is_pulled=False)
        for parameter, expected in zip(self.network[1].parameters(),
                                       self.reference[1].parameters()):
            self.check_values(1, parameter.detach(), expected.detach(), is_pulled=False)
        for buffer, expected in zip(self.network.buffers(), self.reference.buffers()):
            np.testing.assert_array_equal(buffer, expected)


def compare_networks(output_directory, optimizers, wire="float32", storage=None):
    comparisons = [Comparison(seed, optimizers, wire, storage) for seed in SEEDS]
    job = spotps.Job([table for each in comparisons for table in each.tables], 1, CLOCK_COUNT,
                     staleness_bound=0)
    model, _ = run_custom_job(job, output_directory,
                              lambda unit: [each.process_unit(unit) for each in comparisons])
    for comparison in comparisons:
        comparison.check_model(model)


@pytest.fixture(autouse=True)
def few_spare_rows(monkeypatch):
    monkeypatch.setattr(spotps_torch.embedding, "SPARE_VALUE_COUNT", 0)


@pytest.mark.parametrize("optimizers", [("adagrad", "adagrad"), ("adam", "adam"),
                                        ("rowwise-adagrad", "muon")], ids="+".join)
def test_optimizers_match_their_reference(tmp_path, optimizers):
    compare_networks(tmp_path / "out", optimizers)


@pytest.mark.parametrize("storage", STORAGE_ERRORS)
@pytest.mark.parametrize("wire", WIRE_ERRORS)
def test_formats_stay_within_their_errors(tmp_path, wire, storage):
    compare_networks(tmp_path / "out", ("sgd", "sgd"), wire, storage)
