"""The size of the buffers that a Dense table can hold."""

import pytest

import spotps
from custom_jobs import run_custom_job

torch = pytest.importorskip("torch")
spotps_torch = pytest.importorskip("spotps.torch")
torch.set_num_threads(1)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/dense-float64-buffer-size.md")
def test_float64_buffer_that_release_0_3_stored_still_fits(tmp_path):
    module = torch.nn.Linear(256, 256)
    module.register_buffer("table", torch.ones(8_000_000, dtype=torch.float64))
    dense = spotps_torch.Dense("dense", module, optimizer="sgd")
    errors = []

    def compute_gradients(unit):
        try:
            with spotps_torch.train_unit(dense, unit):
                dense(torch.ones(256)).sum().backward()
        except ValueError as error:
            errors.append(str(error))
        assert not errors

    job = spotps.Job(spotps_torch.make_tables(dense), 1, 1)
    run_custom_job(job, tmp_path / "out", compute_gradients)
