"""A frozen embedding keeps its rows."""

import pytest

import spotps
from custom_jobs import run_custom_job

torch = pytest.importorskip("torch")
spotps_torch = pytest.importorskip("spotps.torch")


@pytest.mark.parametrize("is_frozen_through_parent", [False, pytest.param(
    True, marks=pytest.mark.xfail(strict=True, raises=AssertionError,
                                  reason="journal/bugs/frozen-embedding-is-trained.md"))])
def test_embedding_is_trained_only_while_it_requires_gradients(tmp_path, is_frozen_through_parent):
    embedding = spotps_torch.Embedding("embedding", 4)
    tower = torch.nn.Sequential(embedding)
    network = torch.nn.Sequential(tower, spotps_torch.Dense("dense", torch.nn.Linear(4, 1)))

    def compute_gradients(unit):
        (tower if is_frozen_through_parent else embedding).requires_grad_(unit.clock == 1)
        with spotps_torch.train_unit(network, unit):
            network(torch.tensor([unit.clock])).sum().backward()

    run_custom_job(spotps.Job(spotps_torch.make_tables(network), 1, 3), tmp_path / "out",
                   compute_gradients)
    assert spotps.load_model(tmp_path / "out" / "model")["embedding"].keys.tolist() == [1]
