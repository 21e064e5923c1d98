"""Which lookups a unit pushes, what they cost, and which parameters hold their rows."""

import copy

import pytest

import spotps
from custom_jobs import run_custom_job

torch = pytest.importorskip("torch")
spotps_torch = pytest.importorskip("spotps.torch")
checkpoint = pytest.importorskip("torch.utils.checkpoint").checkpoint
torch.set_num_threads(1)

IDS = torch.arange(5)


def train_network(network, output_directory, compute_gradients):
    def process_unit(unit):
        with spotps_torch.train_unit(network, unit):
            compute_gradients()

    job = spotps.Job(spotps_torch.make_tables(network), 1, 1)
    return run_custom_job(job, output_directory, process_unit)[0]


def test_lookup_that_no_backward_pass_reaches_stores_no_rows(tmp_path):
    network = spotps_torch.Embedding("rows", 2)

    def compute_gradients():
        candidates = network(IDS + 100)
        network(IDS).sum().backward()
        assert candidates.requires_grad

    model = train_network(network, tmp_path / "out", compute_gradients)
    assert model["rows"].keys.tolist() == IDS.tolist()


@pytest.mark.parametrize("use_reentrant", [False, True])
def test_recomputed_lookup_counts_once_for_admission(tmp_path, use_reentrant):
    network = spotps_torch.Embedding("rows", 2, admission_count=2)

    def compute_gradients():
        checkpoint(lambda scale: (scale * network(torch.tensor([7, 8, 8]))).sum(),
                   torch.ones((), requires_grad=True), use_reentrant=use_reentrant).backward()

    assert train_network(network, tmp_path / "out", compute_gradients)["rows"].keys.tolist() == [8]


def test_backward_pass_allocates_one_gradient_for_all_lookups(tmp_path):
    network = spotps_torch.Embedding("rows", 16, optimizer="add", initial_stddev=0)

    def compute_gradients():
        loss = sum(network(IDS - index).sum() for index in range(100))
        with torch.autograd.profiler.profile(profile_memory=True) as profile:
            loss.backward()
        byte_count = sum(max(event.self_cpu_memory_usage, 0) for event in profile.function_events)
        assert 1 <= byte_count / (4 * network.table_rows.numel()) < 4

    table = train_network(network, tmp_path / "out", compute_gradients)["rows"]
    assert table.lookup(range(-99, 5))[:, 0].tolist() == [1, 2, 3, 4, *[5] * 96, 4, 3, 2, 1]


def test_dense_trains_a_parameter_with_the_name_of_the_rows(tmp_path):
    module = torch.nn.Module()
    module.table_rows = torch.nn.Parameter(torch.ones(3))
    network = spotps_torch.Dense("dense", module, optimizer="sgd", learning_rate=0.25)
    model = train_network(network, tmp_path / "out", lambda: module.table_rows.sum().backward())
    spotps_torch.attach_model(network, model)
    assert module.table_rows.tolist() == [0.75] * 3


def test_embeddings_that_share_their_parameter_are_refused(tmp_path):
    embedding = spotps_torch.Embedding("rows", 2)
    with pytest.raises(ValueError, match="two embeddings share the parameter 'table_rows'"):
        train_network(torch.nn.ModuleList([embedding, copy.copy(embedding)]), tmp_path / "out",
                      lambda: None)


@pytest.mark.parametrize("dtype", [torch.float16, torch.float32, torch.float64])
def test_penalty_gives_spare_rows_no_gradient(tmp_path, dtype):
    """They are zeros, where a square root has no derivative, and clipping would spread the NaN."""
    network = torch.nn.ModuleList(spotps_torch.Embedding(name, 4, optimizer="add", initial_stddev=1)
                                  for name in ["rows", "unused"]).to(dtype)
    rows = []

    def compute_gradients():
        rows.append(network[0](IDS[:4]).detach())
        sum(each.square().sum(1).sqrt().sum() for each in network.parameters()).backward()
        assert torch.nn.utils.clip_grad_norm_(network.parameters(), 1) == pytest.approx(2)

    model = train_network(network, tmp_path / "out", compute_gradients)
    expected_rows = rows[0] + rows[0] / rows[0].norm(dim=1, keepdim=True) / 2
    torch.testing.assert_close(torch.from_numpy(model["rows"].values), expected_rows)
