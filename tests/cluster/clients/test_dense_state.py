"""Dense returns exactly the buffers and frozen parameters that it was given."""

import copy
import json

import numpy as np
import pytest

import spotps
from custom_jobs import run_custom_job
from harness import DEFAULT_TIMEOUT_SECONDS, FIXTURE_DIRECTORY

torch = pytest.importorskip("torch")
spotps_torch = pytest.importorskip("spotps.torch")
torch.set_num_threads(1)

# Written by spotps 0.3.0 from make_normalized_layer(): its model, and its state_dict as JSON.
VERSION_2_DIRECTORY = FIXTURE_DIRECTORY / "dense-v2"
# The same from 0.5.0, in two tables. "dense" has 20 steps of adam without its first layer.
VERSION_3_DIRECTORY = FIXTURE_DIRECTORY / "dense-v3"


def make_module(**buffers):
    module = torch.nn.Linear(4, 4)
    for name, tensor in buffers.items():
        module.register_buffer(name, tensor)
    return module


def make_normalized_layer():
    return torch.nn.Sequential(make_module(mask=torch.tensor([1, -torch.inf])),
                               torch.nn.BatchNorm1d(4), torch.nn.Linear(4, 1))


def run_backward(module):
    module(torch.randn(8, 4)).sin().sum().backward()


def train_module(module, output_directory, compute_unit=run_backward, *, clock_count=3,
                 init_model=None, arguments=(), **options):
    dense = spotps_torch.Dense("dense", module, **options)

    def process_unit(unit):
        with spotps_torch.train_unit(dense, unit):
            compute_unit(module)

    job = spotps.Job(spotps_torch.make_tables(dense), 1, clock_count, init_model=init_model)
    return run_custom_job(job, output_directory, process_unit, arguments)[0]


def load_module(model, module):
    spotps_torch.attach_model(spotps_torch.Dense("dense", module), model)
    return module


def assert_equal(actual, expected):
    torch.testing.assert_close(actual, expected, atol=0, rtol=0, equal_nan=True)


def test_concurrent_changes_of_buffers_are_whole_and_independent(tmp_path):
    networks = [spotps_torch.Dense("dense", make_module(
        first=torch.tensor(0), second=torch.tensor(0), shared=torch.zeros(50))) for _ in range(2)]
    job = spotps.Job(spotps_torch.make_tables(networks[0]), 2, 3, staleness_bound=0)
    with spotps.LocalCluster(job, tmp_path / "out", arguments=["--no-in-flight-limit"]) as cluster:
        with cluster.connect_worker(pipeline_depth=2) as worker:
            for _ in range(3):
                units = [worker.next_unit(), worker.next_unit()]
                for network, unit, (name, index) in zip(networks, units,
                                                        [("first", 0), ("second", 49)]):
                    with spotps_torch.train_unit(network, unit):
                        network.module.get_buffer(name).add_(1)
                        network.module.shared[index] += 1
                assert units[0].push() and units[1].push()
        model = cluster.wait(DEFAULT_TIMEOUT_SECONDS)
    module = load_module(model, networks[0].module)
    assert (module.first.item(), module.second.item()) == (3, 3)
    assert module.shared.tolist() == [0] * 49 + [3]


@pytest.mark.parametrize("dimension", [1, 5, 64])
def test_buffers_keep_every_value(tmp_path, dimension):
    limits = torch.finfo(torch.float32)
    floats = [limits.min, limits.max, 2.0**127, torch.inf, -torch.inf, torch.nan, 1e-45, 0, 0.1]
    buffers = {"floats": torch.tensor(floats), "empty": torch.zeros(0),
               "doubles": torch.tensor([0.1, 1e300], dtype=torch.float64),
               "halves": torch.tensor([0.1, torch.inf], dtype=torch.bfloat16),
               "complex": torch.tensor([0.1 + 2j]), "flags": torch.tensor([True, False]),
               "transposed": torch.arange(6).view(2, 3).T, "integer": torch.tensor(-2**63)}
    dense = spotps_torch.Dense("dense", make_module(**copy.deepcopy(buffers)))

    def check_buffers(unit):
        with spotps_torch.train_unit(dense, unit):
            assert_equal(dict(dense.module.named_buffers()), buffers)

    job = spotps.Job([spotps.Table("dense", "float32", dimension, "muon")], 1, 3)
    model, _ = run_custom_job(job, tmp_path / "out", check_buffers)
    module = make_module(**{name: torch.ones_like(tensor) for name, tensor in buffers.items()})
    assert_equal(dict(load_module(model, module).named_buffers()), buffers)


def test_stored_zeros_replace_the_initial_values(tmp_path):
    model = None
    pulled_values = []

    def count_down(module):
        pulled_values.append(module.steps.item())
        module.steps.sub_(1).clamp_(min=0)

    for night in ["first", "second"]:
        model = train_module(make_module(steps=torch.tensor(1)), tmp_path / night, count_down,
                             init_model=model and model.directory)
    assert pulled_values == [1, 0, 0, 0, 0, 0]


def test_constant_rows_do_not_expire_if_the_first_unit_skips_the_module(tmp_path):
    module = make_module(projection=torch.randn(4, 4))
    model = train_module(module, tmp_path / "first", optimizer="adagrad")
    dense = spotps_torch.Dense("dense", make_module(projection=torch.zeros(4, 4)),
                               optimizer="adagrad")

    def process_unit(unit):
        if unit.clock == 2:
            with spotps_torch.train_unit(dense, unit):
                pass

    job = spotps.Job(spotps_torch.make_tables(dense), 1, 4, init_model=model.directory)
    next_model, _ = run_custom_job(job, tmp_path / "second", process_unit, ["--expiry-runs=1"])
    assert np.array_equal(next_model["dense"].keys, model["dense"].keys)
    assert np.array_equal(next_model["dense"].values, model["dense"].values)


@pytest.mark.parametrize("options", [{}, {"optimizer": "adam", "weight_decay": 1},
                                     {"optimizer": "ftrl", "l1": 0.01}], ids=str)
def test_frozen_parameter_beside_a_trained_one_does_not_change(tmp_path, options):
    module = torch.nn.Sequential(make_module(), make_module(), make_module())
    model = None
    if options.get("optimizer") != "ftrl":  # Its penalty acts on initial values, not on momenta.
        model = train_module(module, tmp_path / "first", **options)
        load_module(model, module)
    initial_state = copy.deepcopy(module.state_dict())
    module[0].weight.requires_grad_(False)
    module[1].bias.requires_grad_(False)
    load_module(train_module(module, tmp_path / "second", init_model=model and model.directory,
                             **options), module)
    assert [name for name, tensor in module.state_dict().items()
            if torch.equal(tensor, initial_state[name])] == ["0.weight", "1.bias"]


def test_complex_parameter_is_refused_unless_it_is_frozen():
    dense = spotps_torch.Dense("dense", torch.nn.Linear(2, 2, dtype=torch.complex64))
    with pytest.raises(ValueError, match="'weight' of table 'dense' has dtype torch.complex64"):
        spotps_torch.make_tables(dense)
    assert len(spotps_torch.make_tables(dense.requires_grad_(False))) == 1


def test_loading_depends_only_on_names_and_shapes(tmp_path):
    def make_tower(count_dtype):
        layer = make_module(count=torch.tensor(7, dtype=count_dtype), scale=torch.rand(3))
        return torch.nn.Sequential(torch.nn.Embedding(10, 4), layer)

    module = make_tower(torch.int32)
    expected_state = copy.deepcopy(module.state_dict())
    model = train_module(module, tmp_path / "out", lambda module: None)
    for other in [torch.jit.script(make_tower(torch.int32)), make_tower(torch.int64).double()]:
        state = load_module(model, other).state_dict()
        assert {name: tensor.tolist() for name, tensor in state.items()} == {
            name: tensor.tolist() for name, tensor in expected_state.items()}


def test_version_2_model_loads_and_warm_starts_a_job(tmp_path):
    def list_values(module):
        return {name: tensor.tolist() for name, tensor in module.state_dict().items()}

    expected_values = json.loads((VERSION_2_DIRECTORY / "state.json").read_text())
    model = spotps.load_model(VERSION_2_DIRECTORY / "model")
    assert list_values(load_module(model, make_normalized_layer())) == expected_values
    model = train_module(make_normalized_layer(), tmp_path / "out",
                         lambda module: module[1].num_batches_tracked.add_(1),
                         init_model=model.directory)
    expected_values["1.num_batches_tracked"] += 3
    assert list_values(load_module(model, make_normalized_layer())) == expected_values


def test_released_first_attempt_leaves_no_change_in_the_buffers(tmp_path):
    dense = spotps_torch.Dense("dense", make_module(count=torch.tensor(0)))
    with spotps.LocalCluster(spotps.Job(spotps_torch.make_tables(dense), 1, 2),
                             tmp_path / "out") as cluster:
        with cluster.connect_worker() as worker:
            for index, unit in enumerate(worker.units()):
                with spotps_torch.train_unit(dense, unit):
                    dense.module.count += 1
                unit.release() if index == 0 else unit.push()
        model = cluster.wait(DEFAULT_TIMEOUT_SECONDS)
    assert load_module(model, dense.module).count.item() == 2


def test_first_push_of_a_large_adam_module_fits_the_request_limit(start_train):
    dense = spotps_torch.Dense("dense", torch.nn.Linear(3900, 3900), optimizer="adam")
    train = start_train("--model", "custom", "--partitions", 1, "--table",
                        dense.make_table().format_argument())
    worker = spotps.Worker(train.get_coordinators())
    unit = worker.next_unit()
    with spotps_torch.train_unit(dense, unit):
        dense(torch.ones(3900)).sum().backward()
    train.kill()  # The size is checked at the call, so no server has to store the rows.
    unit.start_push()
    assert unit.has_ended()


def test_promoted_buffer_is_rounded_to_its_stored_type(tmp_path):
    values = torch.tensor([0.1, 1e-60, -torch.inf, torch.nan], dtype=torch.float64)
    model = train_module(make_module(mean=torch.ones(4)), tmp_path / "out",
                         lambda module: setattr(module, "mean", values.clone()))
    assert_equal(load_module(model, make_module(mean=torch.ones(4))).mean, values.float())


@pytest.mark.parametrize("initial_value, value", [(0.0, 1e300), (0, 0.5)])
def test_buffer_value_outside_its_stored_type_is_refused(tmp_path, initial_value, value):
    tensor = torch.tensor(value, dtype=torch.float64)
    with pytest.raises(ValueError, match="buffer 'mean' has float64 values that do not fit"):
        train_module(make_module(mean=torch.tensor(initial_value)), tmp_path / "out",
                     lambda module: setattr(module, "mean", tensor))


def test_version_3_model_loads_and_warm_starts_a_job(tmp_path):
    def make_network():
        return torch.nn.ModuleList([
            spotps_torch.Dense("dense", make_normalized_layer(), optimizer="adam"),
            spotps_torch.Dense("narrow", make_normalized_layer())])

    def load_values(model):
        network = make_network()
        spotps_torch.attach_model(network, model)
        return {dense.table: {name: tensor.tolist() for name, tensor
                              in dense.module.state_dict().items()} for dense in network}

    def process_unit(unit):
        with spotps_torch.train_unit(network, unit):
            for dense in network:
                dense.module[1].num_batches_tracked.add_(1)
            if unit.clock == 2:
                network[0].module[0].bias.sum().backward()

    expected_values = json.loads((VERSION_3_DIRECTORY / "state.json").read_text())
    assert load_values(spotps.load_model(VERSION_3_DIRECTORY / "model")) == expected_values
    network = make_network()
    job = spotps.Job([network[0].make_table(), spotps.Table("narrow", "float32", 5, "sgd")], 1, 3,
                     init_model=VERSION_3_DIRECTORY / "model")
    values = load_values(run_custom_job(job, tmp_path / "out", process_unit)[0])
    # The first step of AdamW has the length of the learning rate.
    assert values["dense"].pop("0.bias") == pytest.approx(
        [value - 0.003 for value in expected_values["dense"].pop("0.bias")], abs=1e-6)
    for state in expected_values.values():
        state["1.num_batches_tracked"] += 3
    assert values == expected_values


@pytest.mark.parametrize("options", [{"storage": "float16"}, {"storage": "bfloat16"},
                                     {"wire": "bfloat16"}], ids=str)
def test_buffers_are_exact_in_a_table_of_2_byte_values(tmp_path, options):
    buffers = {"floats": torch.tensor([2.5e7, 0.1, torch.inf]),
               "doubles": torch.tensor([0.1, 1e300], dtype=torch.float64)}
    module = make_module(**copy.deepcopy(buffers))
    model = train_module(module, tmp_path / "out",
                         lambda _: assert_equal(dict(module.named_buffers()), buffers),
                         optimizer="adagrad", **options)
    assert_equal(dict(load_module(model, module).named_buffers()), buffers)


def test_storage_refuses_values_that_it_would_change(tmp_path):
    def check_refusal(name, module, init_model=None):
        with pytest.raises(ValueError, match=f"cannot hold the values of '{name}'"):
            train_module(module, tmp_path / name, optimizer="sgd", storage="float16",
                         init_model=init_model)

    module = make_module(mean=torch.ones(4))
    model = train_module(module, tmp_path / "first", optimizer="sgd")
    check_refusal("mean", module, model.directory)
    module.bias.data[0] = 1e5
    check_refusal("bias", module)
    module.weight.requires_grad_(False).data[0] = 0.1
    check_refusal("weight", module)


STATE_CHANGES = {
    "'weight' of table 'dense' was changed": lambda _, module: module.weight.data.clamp_(max=0),
    "'bias' of table 'dense' was changed": lambda _, module: module.bias.add_(1e-4),
    "'center' of table 'dense' was None":
        lambda _, module: module.register_buffer("center", torch.ones(4)),
    "'table_rows' of table 'rows' was changed":
        lambda embedding, _: embedding.table_rows.data[0].add_(0.001)}


@pytest.mark.parametrize("message", STATE_CHANGES)
def test_state_that_cannot_be_stored_is_refused(tmp_path, monkeypatch, message):
    monkeypatch.setattr(spotps_torch.embedding, "SPARE_VALUE_COUNT", 0)  # Lookups add rows.
    torch.manual_seed(0)
    module = make_module(center=None)
    module.register_buffer("cache", None, persistent=False)
    module.bias.requires_grad_(False)
    embedding = spotps_torch.Embedding("rows", 1, optimizer="add")
    network = torch.nn.ModuleList([embedding, spotps_torch.Dense("dense", module)])
    job = spotps.Job(spotps_torch.make_tables(network), 1, 2)
    with spotps.LocalCluster(job, tmp_path / "out") as cluster:
        with cluster.connect_worker(pipeline_depth=1) as worker:
            unit = worker.next_unit()
            with spotps_torch.train_unit(network, unit):
                module.cache = torch.ones(4)
                module.weight.data.add_(0.3).sub_(0.3)
            unit.push()
            unit = worker.next_unit()
            with pytest.raises(ValueError, match=message), spotps_torch.train_unit(network, unit):
                embedding(torch.arange(5)).sum().backward()
                STATE_CHANGES[message](embedding, module)
            with pytest.raises(spotps.Error, match="already pushed, failed or released"):
                unit.push()


def test_refused_gradient_buffers_nothing_in_any_module(tmp_path):
    layers = torch.nn.Sequential(torch.nn.Linear(300, 300), torch.nn.LayerNorm(300))
    expected_state = copy.deepcopy(layers.state_dict())
    network = torch.nn.Sequential(spotps_torch.Embedding("rows", 300),
                                  spotps_torch.Dense("dense", layers))

    def process_unit(unit):
        if unit.clock == 0:
            with pytest.raises(ValueError, match="is inf"), spotps_torch.train_unit(network, unit):
                network(torch.arange(4))[:, 0].sum().backward()
                layers[1].weight.grad[0] = torch.inf
        else:
            with spotps_torch.train_unit(network, unit):
                pass

    model, _ = run_custom_job(spotps.Job(spotps_torch.make_tables(network), 1, 2),
                              tmp_path / "out", process_unit)
    assert len(model["rows"]) == 0
    assert_equal(load_module(model, layers).state_dict(), expected_state)
