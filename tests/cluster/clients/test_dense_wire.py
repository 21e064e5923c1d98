"""Large PyTorch jobs quantize their gradients, and merge units into runs."""

import copy

import pytest

import spotps
from harness import DEFAULT_TIMEOUT_SECONDS

torch = pytest.importorskip("torch")
spotps_torch = pytest.importorskip("spotps.torch")
torch.set_num_threads(1)

WIDTH = 256
EXACT_ROW = [1000, 0, 0.125, 0.25, 0.5, 1, 2, 3]


def make_layers():
    torch.manual_seed(0)
    layers = torch.nn.Sequential(torch.nn.Linear(WIDTH, WIDTH), torch.nn.Tanh(),
                                 torch.nn.Linear(WIDTH, WIDTH))
    layers.register_buffer("constants", torch.logspace(-9, 9, 100))
    return layers


def train_layers(layers, output_directory, **options):
    """Returns the final weights, and the weights that the last unit, without a gradient, read."""
    network = spotps_torch.Dense("dense", layers, **options)
    inputs = torch.randn(2 * WIDTH, WIDTH, generator=torch.Generator().manual_seed(1))
    job = spotps.Job(spotps_torch.make_tables(network), 1, 4, staleness_bound=0)
    with spotps.LocalCluster(job, output_directory) as cluster:
        with cluster.connect_worker() as worker:
            for unit in worker.units():
                with spotps_torch.train_unit(network, unit):
                    assert torch.equal(layers.constants, torch.logspace(-9, 9, 100))
                    if unit.clock < 3:
                        (network(inputs) - inputs).square().sum().backward()
                assert unit.push()
        model = cluster.wait(DEFAULT_TIMEOUT_SECONDS)
    pulled_weights = layers[0].weight.detach().clone()
    spotps_torch.attach_model(network, model)
    return layers[0].weight.detach(), pulled_weights


def test_layers_are_pulled_exactly_and_learn_alike_from_8_bit_gradients(tmp_path):
    exact_weights, pulled_weights = train_layers(make_layers(), tmp_path / "exact", wire="float32")
    assert torch.equal(pulled_weights, exact_weights)
    weights, pulled_weights = train_layers(make_layers(), tmp_path / "default")
    assert torch.equal(pulled_weights, weights)
    exact_change = exact_weights - make_layers()[0].weight
    assert 0 < (weights - exact_weights).norm() < 0.05 * exact_change.norm()


def test_frozen_layer_is_pulled_exactly(tmp_path):
    layers = make_layers()
    layers[0].requires_grad_(False)
    for weights in train_layers(copy.deepcopy(layers), tmp_path / "out"):
        assert torch.equal(weights, layers[0].weight)


def test_quantized_table_is_refused(tmp_path):
    with pytest.raises(ValueError, match="would round the header"):
        train_layers(make_layers(), tmp_path / "out", wire="int8")


def compute_loss(network, examples):
    return torch.nn.functional.binary_cross_entropy_with_logits(
        network(examples)[:, 0], torch.from_numpy(examples.labels), reduction="sum")


def test_runs_of_a_large_job_have_each_row_once(tmp_path):
    row_count = 600_000
    network = torch.nn.Sequential(spotps_torch.FieldEmbedding("factors", 8), torch.nn.Flatten(),
                                  spotps_torch.Dense("dense", torch.nn.Linear(39 * 8, 1)))
    tables = [*spotps_torch.make_tables(network), spotps.Table("counts", "int64", 2)]
    job = spotps.Job(tables, data=f"synthetic:rows={row_count}")
    run_lengths = []
    with spotps.LocalCluster(job, tmp_path / "out", arguments=["--order=time"]) as cluster:
        with cluster.connect_worker() as worker:
            assert worker.job.tables["factors"].is_quantized
            unit_count = worker.job.partition_count * worker.job.clock_count
            for unit in worker.units():
                if unit.clock == 0:  # Rounding to 8 bits would lose its small values.
                    unit.assign("factors", [0], [EXACT_ROW])
                elif unit.clock > worker.job.staleness_bound:
                    assert unit.pull("factors", [0]).tolist() == [EXACT_ROW]
                with spotps_torch.train_unit(network, unit):
                    compute_loss(network, unit.examples).backward()
                unit.update("counts", [0], [[len(unit.examples), unit.run_length]])
                unit.push()
                run_lengths.append(unit.run_length)
        model = cluster.wait(DEFAULT_TIMEOUT_SECONDS)
    assert model["counts"].lookup([0]).tolist() == [[row_count, unit_count]]
    assert max(run_lengths) > 1
    spotps_torch.attach_model(network, model)
    examples = next(spotps.read_examples("synthetic:rows=50000,held_out", row_count=50000))
    # Without runs and quantization it is 0.5190, and the best constant's is 0.562.
    assert compute_loss(network, examples) / len(examples) < 0.521
