"""The size of the buffers that a Dense table can hold."""

import numpy as np
import pytest

import spotps
from custom_jobs import run_custom_job

torch = pytest.importorskip("torch")
spotps_torch = pytest.importorskip("spotps.torch")
dense_buffers = pytest.importorskip("spotps.torch.dense_buffers")
torch.set_num_threads(1)


def train_with_float64_buffer(directory, value_count, is_changed):
    module = torch.nn.Linear(256, 256)
    module.register_buffer("table", torch.ones(value_count, dtype=torch.float64))
    dense = spotps_torch.Dense("dense", module, optimizer="sgd")

    def compute_gradients(unit):
        with spotps_torch.train_unit(dense, unit):
            dense(torch.ones(256)).sum().backward()
            module.table.add_(int(is_changed))

    job = spotps.Job(spotps_torch.make_tables(dense), 1, 1)
    run_custom_job(job, directory / "out", compute_gradients)
    module.table.zero_()
    spotps_torch.attach_model(dense, spotps.load_model(directory / "out" / "model"))
    assert (module.table == 1 + is_changed).all()


def test_float64_buffer_that_release_0_3_stored_still_fits(tmp_path):
    train_with_float64_buffer(tmp_path, 8_000_000, is_changed=False)


def test_first_unit_changes_a_large_float64_buffer(tmp_path):
    train_with_float64_buffer(tmp_path, 11_000_000, is_changed=True)


def test_float64_groups_keep_every_bit_pattern():
    values = np.random.default_rng(1).integers(2**64, size=100_000, dtype=np.uint64).view(float)
    values[:6] = 0.0, -0.0, np.inf, -np.inf, np.nan, 5e-324
    groups = dense_buffers.encode_float64_groups(values)
    assert np.isfinite(groups).all()
    assert dense_buffers.decode_float64_groups(groups).tobytes() == values.tobytes()


def test_bfloat16_rounds_only_the_fraction_of_a_float64():
    values = np.array([0, np.inf, -np.inf, np.nan, 1.9999, -3.9999, 1e300, 1e-300, np.pi])
    groups = torch.from_numpy(dense_buffers.encode_float64_groups(values))
    np.testing.assert_allclose(
        dense_buffers.decode_float64_groups(groups.bfloat16().float().numpy()), values, rtol=2**-8)
