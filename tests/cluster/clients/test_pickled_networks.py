"""A network that any release saved with torch.save can be trained and evaluated."""

import pickle

import pytest

import spotps
from custom_jobs import run_custom_job
from harness import FIXTURE_DIRECTORY

torch = pytest.importorskip("torch")
spotps_torch = pytest.importorskip("spotps.torch")

# Those that Embedding and Dense add to the attributes of torch.nn.Module.
ATTRIBUTES_BY_RELEASE = {
    "0.1": {"table", "_source"},
    "0.2 and 0.3": {"table", "_source", "_dimension", "_optimizer", "_options", "_lookups",
                    "padding_idx", "_layout", "_has_read_header", "_has_loaded_model"}}
ATTRIBUTES_BY_RELEASE["0.4"] = ATTRIBUTES_BY_RELEASE["0.2 and 0.3"]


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
    if release == "0.4":
        saved_network[0].table_rows_placeholder = torch.nn.Parameter(torch.zeros(2, 256))
    outputs = []
    for name, module in [("loaded", pickle.loads(pickle.dumps(saved_network))),
                         ("original", network)]:
        spotps_torch.attach_model(module, train_network(module, tables, tmp_path / name))
        assert [name for name, _ in module[0].named_parameters()] == ["table_rows"]
        outputs.append(module(torch.arange(5)))
    assert torch.equal(*outputs)


def test_network_and_state_saved_by_release_4_load(tmp_path):
    """The file has a network with an attached model, its state_dict and its outputs."""
    network, state, outputs = torch.load(FIXTURE_DIRECTORY / "network-0.4.0.pt", weights_only=False)
    network.load_state_dict(state)
    torch.testing.assert_close(network(torch.arange(5)), outputs)
    model = train_network(network, spotps_torch.make_tables(network), tmp_path / "out")
    assert model["embedding"].keys.tolist() == list(range(5))
