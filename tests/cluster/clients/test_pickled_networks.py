"""A network that any release saved with torch.save can be trained and evaluated."""

import pickle

import pytest

import spotps
from custom_jobs import run_custom_job

torch = pytest.importorskip("torch")
spotps_torch = pytest.importorskip("spotps.torch")

# Those that Embedding and Dense add to the attributes of torch.nn.Module.
ATTRIBUTES_BY_RELEASE = {
    "0.1": {"table", "_source"},
    "0.2 and 0.3": {"table", "_source", "_dimension", "_optimizer", "_options", "_lookups",
                    "padding_idx", "_layout", "_has_read_header", "_has_loaded_model"}}


def train_network(network, tables, output_directory):
    def compute_gradients(unit):
        with spotps_torch.train_unit(network, unit):
            network(torch.arange(5)).sum().backward()

    return run_custom_job(spotps.Job(tables, 1, 3), output_directory, compute_gradients)[0]


@pytest.mark.parametrize("release", [*ATTRIBUTES_BY_RELEASE, "current"])
def test_unpickled_network_trains_like_the_original(tmp_path, release):
    network = torch.nn.Sequential(
        spotps_torch.Embedding("embedding", 4, initial_stddev=0),
        spotps_torch.Dense("dense", torch.nn.Linear(4, 1), optimizer="adagrad"))
    tables = spotps_torch.make_tables(network)
    train_network(network, tables, tmp_path / "first")
    saved_network = pickle.loads(pickle.dumps(network))
    if release != "current":
        for module in saved_network:
            for name in (vars(module).keys() - vars(torch.nn.Module()).keys()
                         - ATTRIBUTES_BY_RELEASE[release]):
                delattr(module, name)
            module._parameters.clear()
    outputs = []
    for name, module in [("loaded", pickle.loads(pickle.dumps(saved_network))),
                         ("original", network)]:
        spotps_torch.attach_model(module, train_network(module, tables, tmp_path / name))
        outputs.append(module(torch.arange(5)))
    assert torch.equal(*outputs)
