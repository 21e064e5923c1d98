"""Plain and quantized updates are summed and counted alike, and formats refuse excessive values."""

import numpy as np
import pytest

import spotps
from custom_jobs import run_custom_job


def test_updates_of_a_key_are_summed_whatever_their_bit_counts(tmp_path):
    updates = [([1, 2, 3], 127, 8), ([1, 4, 4], -127, 8), ([2], 7, 4), ([3, 5], 0.001, 0),
               ([6], 7, 4), ([6], 7, 4)]
    sums = np.zeros(7)

    def process_unit(unit):
        for keys, value, bit_count in updates:
            unit.update("weights", keys, np.full((len(keys), 4), value), bit_count=bit_count)
            np.add.at(sums, keys, value)

    table = spotps.Table("weights", "float32", 4, "adagrad", {"initial_accumulator": 1e6})
    model, _ = run_custom_job(spotps.Job([table], 1, 1), tmp_path / "out", process_unit)
    values, expected_values = model["weights"].lookup(range(7))[:, 0], -0.1 * sums / np.sqrt(
        1e6 + sums**2)
    np.testing.assert_allclose(values[2], expected_values[2], rtol=1 / 100)  # In 8 bits.
    np.testing.assert_allclose(np.delete(values, 2), np.delete(expected_values, 2), rtol=1e-6)


def test_quantized_updates_count_for_admission(tmp_path):
    def process_unit(unit):
        unit.update("weights", [1, 2, 3], np.full((3, 4), 127), bit_count=8)
        unit.update("weights", [1], np.full((1, 4), 127), bit_count=8)
        unit.update("weights", [2], np.full((1, 4), 1))

    job = spotps.Job([spotps.Table("weights", "float32", 4, "add")], 1, 1)
    model, _ = run_custom_job(job, tmp_path / "out", process_unit, ["--admission-count=2"])
    assert model["weights"].keys.tolist() == [1, 2]
    assert model["weights"].values[:, 0].tolist() == [254, 128]


def test_values_that_a_format_cannot_hold_are_refused(tmp_path):
    def process_unit(unit):
        with pytest.raises(ValueError, match="row 0, column 1; expected a finite value within"):
            unit.update("int2", [1], [[1, 1e12]])
        with pytest.raises(ValueError, match="column 1; .* the limit of its wire"):
            unit.assign("int2", [1], [[1, 1e12]])
        with pytest.raises(ValueError, match="at most 65504, the limit of its storage"):
            unit.assign("float16", [1], [[1, -70000]])
        unit.assign("float16", [2], [[1, -65504]])

    job = spotps.Job([spotps.Table("int2", "float32", 2, "add", {"wire": "int2"}),
                      spotps.Table("float16", "float32", 2, "add", {"storage": "float16"})], 1, 1)
    model, _ = run_custom_job(job, tmp_path / "out", process_unit)
    assert len(model["int2"]) == 0
    assert model["float16"].values.tolist() == [[1, -65504]]


def test_muon_warm_start_without_data_takes_its_share_of_the_examples(tmp_path):
    clock_count = 10

    def train_table(name, unit_example_count, init_model=None):
        def process_unit(unit):
            if init_model is None and unit.clock == 0:
                unit.assign("dense", [1], [[100.0, 0.0]])
            unit.update("dense", [1], [[1e-6, 1.0]])  # Only the decay changes column 0.
            unit.set_metrics(unit_example_count)

        job = spotps.Job([spotps.Table("dense", "float32", 2, "muon")], 1, clock_count,
                         staleness_bound=0, init_model=init_model)
        return run_custom_job(job, tmp_path / name, process_unit)[0]

    first_model = train_table("first", 900)
    model = train_table("second", 100, first_model.directory)
    remaining_fractions = 1 - np.arange(clock_count) / clock_count
    values = [100, *(each["dense"].values[0, 0] for each in (first_model, model))]
    for index, share in enumerate([1, 0.1]):
        assert values[index + 1] / values[index] == pytest.approx(
            np.prod(1 - remaining_fractions * 5 * share / 250), rel=1e-5)
