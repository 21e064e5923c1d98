"""Dense stores a module's whole state, and reads the models of spotps 0.1.0."""

import copy
import json

import pytest

import spotps
from harness import DEFAULT_TIMEOUT_SECONDS, FIXTURE_DIRECTORY

torch = pytest.importorskip("torch")
spotps_torch = pytest.importorskip("spotps.torch")
torch.set_num_threads(1)

# Written by spotps 0.1.0. Each table stores make_layers(); in "*-frozen", without its first layer.
VERSION_1_DIRECTORY = FIXTURE_DIRECTORY / "dense-v1"


def make_layers():
    return torch.nn.Sequential(torch.nn.Linear(3, 2), torch.nn.Tanh(), torch.nn.Linear(2, 1))


class StatefulModule(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.layers = torch.nn.Sequential(
            torch.nn.Embedding(5, 3, padding_idx=0), torch.nn.Linear(3, 4), torch.nn.LayerNorm(4),
            torch.nn.Linear(4, 4), torch.nn.Tanh(), torch.nn.BatchNorm1d(4), torch.nn.Linear(4, 3))
        self.layers[1].requires_grad_(False)
        self.register_buffer("mask", torch.tensor([0, -torch.inf, 0]))
        self.register_buffer("integers", torch.randint(2**62, (2,)))

    def forward(self, ids):
        return (self.layers(ids) + self.mask).softmax(1)


def compute_loss(network, clock):
    return network((torch.arange(8) + clock) % 5)[:4, 0].log().neg().sum()


def train_network(network, job, output_directory, loss_function=compute_loss):
    with spotps.LocalCluster(job, output_directory) as cluster:
        with cluster.connect_worker() as worker:
            for unit in worker.units():
                with spotps_torch.train_unit(network, unit):
                    loss_function(network, unit.clock).backward()
                assert unit.push()
        return cluster.wait(DEFAULT_TIMEOUT_SECONDS)


def load_module(model, module):
    spotps_torch.attach_model(spotps_torch.Dense("dense", module), model)
    return module


@pytest.mark.parametrize("optimizer, dimension, optimizer_class", [
    ("sgd", 7, torch.optim.SGD), ("adam", 16, torch.optim.Adam)])
def test_stored_state_matches_local_training(tmp_path, optimizer, dimension, optimizer_class):
    torch.manual_seed(0)
    reference = StatefulModule()
    table = spotps.Table("dense", "float32", dimension, optimizer,
                         {"learning_rate": 0.01, "initial_stddev": 0.5})
    model = train_network(spotps_torch.Dense("dense", copy.deepcopy(reference)),
                          spotps.Job([table], 1, 5, staleness_bound=0), tmp_path / "out")
    local_optimizer = optimizer_class(reference.parameters(), 0.01)
    for clock in range(5):
        local_optimizer.zero_grad()
        compute_loss(reference, clock).backward()
        local_optimizer.step()
    for module in [StatefulModule(), StatefulModule().requires_grad_(False),
                   StatefulModule().requires_grad_(True)]:
        torch.testing.assert_close(load_module(model, module).state_dict(), reference.state_dict())
        assert not module.layers[0].weight[0].any()
    with pytest.raises(ValueError, match="other names or shapes"):
        load_module(model, make_layers())


def orthogonalize_matrix(matrix):
    matrix = matrix / matrix.norm()
    for _ in range(5 if len(matrix) > 1 else 0):
        gram = matrix @ matrix.T
        matrix = 3.4445 * matrix + (2.0315 * gram @ gram - 4.775 * gram) @ matrix
    return matrix


def compute_layer_loss(network, clock):
    inputs = torch.randn(6, 3, generator=torch.Generator().manual_seed(clock))
    return (network(inputs) - inputs[:, :1]).square().sum()


def test_default_optimizer_steps_along_the_preconditioned_gradient(tmp_path):
    torch.manual_seed(0)
    layer = torch.nn.Linear(3, 8, bias=False)
    inputs = 1 + torch.randn(6, 3)
    network = spotps_torch.Dense("dense", copy.deepcopy(layer))
    job = spotps.Job(spotps_torch.make_tables(network), 1, 1)
    model = train_network(network, job, tmp_path / "out",
                          lambda module, _: module(inputs).sin().sum())
    layer(inputs).sin().sum().backward()
    moments = inputs.T @ inputs
    gradient = layer.weight.grad @ (moments / moments.diag().mean() + 0.1 * torch.eye(3)).inverse()
    step = 3 / 250**0.5 * (8 / 3)**0.5 * orthogonalize_matrix(gradient) + 5 / 250 * layer.weight
    torch.testing.assert_close(load_module(model, copy.deepcopy(layer)).weight, layer.weight - step,
                               atol=1e-4, rtol=0)


def test_default_optimizer_follows_the_documented_rule(tmp_path):
    torch.manual_seed(0)
    reference = make_layers()
    network = spotps_torch.Dense("dense", copy.deepcopy(reference))
    job = spotps.Job(spotps_torch.make_tables(network), 1, 4, staleness_bound=0)
    model = train_network(network, job, tmp_path / "out", compute_layer_loss)
    momenta = {reference[0]: 0, reference[2]: 0}
    for clock in range(4):
        reference.zero_grad()
        compute_layer_loss(reference, clock).backward()
        remaining_fraction = 1 - clock / 4
        for layer in momenta:
            gradient = torch.column_stack([layer.weight.grad, layer.bias.grad])
            momenta[layer] = 0.9 * momenta[layer] + 0.1 * gradient
            step = (3 / 250**0.5 * (gradient.shape[0] / gradient.shape[1])**0.5
                    * orthogonalize_matrix(0.9 * momenta[layer] + 0.1 * gradient))
            layer.weight.data -= remaining_fraction * (5 / 250 * layer.weight.data + step[:, :-1])
            layer.bias.data -= remaining_fraction * (5 / 250 * layer.bias.data + step[:, -1])
    torch.testing.assert_close(load_module(model, make_layers()).state_dict(),
                               reference.state_dict(), atol=1e-4, rtol=0)


def test_default_optimizer_changes_only_values_with_gradients(tmp_path):
    network = spotps_torch.Dense("dense", StatefulModule())
    network.module.layers[0].weight.data[0] = 0.5  # The padding vector.
    network.module.layers[3].bias.requires_grad_(False)
    initial_module = copy.deepcopy(network.module)
    job = spotps.Job(spotps_torch.make_tables(network), 2, 3)
    module = load_module(train_network(network, job, tmp_path / "out"), StatefulModule())
    for name, parameter in initial_module.named_parameters():
        assert torch.equal(module.get_parameter(name), parameter) != parameter.requires_grad, name
    assert module.layers[0].weight[0].tolist() == [0.5] * 3


def test_the_first_commit_decides_the_initial_values(tmp_path):
    networks = [spotps_torch.Dense("dense", StatefulModule()) for _ in range(2)]
    expected_state = copy.deepcopy(networks[1].module.state_dict())
    job = spotps.Job([spotps.Table("dense", "float32", 3, "add")], 2, 1)
    with spotps.LocalCluster(job, tmp_path / "out") as cluster:
        with cluster.connect_worker(pipeline_depth=2) as worker:
            units = [worker.next_unit(), worker.next_unit()]
            for network, unit in zip(networks, units):
                with spotps_torch.train_unit(network, unit):
                    pass
            assert units[1].push() and units[0].push()
        model = cluster.wait(DEFAULT_TIMEOUT_SECONDS)
    torch.testing.assert_close(load_module(model, StatefulModule()).state_dict(), expected_state,
                               atol=0, rtol=0)


def test_warm_start_continues_bit_for_bit(tmp_path):
    def train_clocks(name, seed, clocks, init_model=None):
        torch.manual_seed(seed)
        network = spotps_torch.Dense("dense", StatefulModule(), optimizer="adam", expiry_runs=1)
        job = spotps.Job(spotps_torch.make_tables(network), 1, len(clocks), staleness_bound=0,
                         init_model=init_model)
        model = train_network(network, job, tmp_path / name,
                              lambda network, clock: compute_loss(network, clocks[clock]))
        return load_module(model, StatefulModule()).state_dict()

    train_clocks("first", 0, [0, 1])
    torch.testing.assert_close(train_clocks("second", 1, [2, 3], tmp_path / "first" / "model"),
                               train_clocks("whole", 0, [0, 1, 2, 3]), atol=0, rtol=0)


def assert_has_version_1_parameters(dense):
    parameters = json.loads((VERSION_1_DIRECTORY / "parameters.json").read_text())[dense.table]
    assert {name: dense.module.get_parameter(name).tolist() for name in parameters} == parameters


@pytest.mark.parametrize("table, frozen_layer_count", [
    *((table, count) for table in ["narrow", "adagrad", "sgd"] for count in [0, 1, 3]),
    ("adagrad-frozen", 1), ("sgd-frozen", 1)])
def test_version_1_model_loads_with_frozen_parameters(table, frozen_layer_count):
    dense = spotps_torch.Dense(table, make_layers())
    dense.module[:frozen_layer_count].requires_grad_(False)
    spotps_torch.attach_model(dense, spotps.load_model(VERSION_1_DIRECTORY / "model"))
    assert_has_version_1_parameters(dense)


@pytest.mark.parametrize("table", ["adagrad-frozen", "sgd-frozen"])
def test_version_1_model_with_unidentifiable_parameters_is_refused(table):
    dense = spotps_torch.Dense(table, make_layers().requires_grad_(False))
    with pytest.raises(ValueError, match="freeze exactly the parameters"):
        spotps_torch.attach_model(dense, spotps.load_model(VERSION_1_DIRECTORY / "model"))


def test_version_1_model_warm_starts_a_job(tmp_path):
    initial_model = spotps.load_model(VERSION_1_DIRECTORY / "model")
    tables = [spotps.Table(name, "float32", table.dimension, "sgd" if "sgd" in name else "adagrad")
              for name, table in initial_model.tables.items()]
    network, loaded_network = [
        torch.nn.ModuleList(spotps_torch.Dense(table.name, make_layers()) for table in tables)
        for _ in range(2)]
    for dense in network:
        if "frozen" in dense.table:  # One row would also fit all parameters; only the files tell.
            dense.module[0].requires_grad_(False)
            spotps_torch.attach_model(dense, initial_model)
    model = train_network(
        network, spotps.Job(tables, 1, 2, init_model=VERSION_1_DIRECTORY / "model"),
        tmp_path / "out",
        lambda network, clock: sum(0 * compute_layer_loss(dense, clock) for dense in network))
    spotps_torch.attach_model(loaded_network, model)
    for dense in loaded_network:
        assert_has_version_1_parameters(dense)
