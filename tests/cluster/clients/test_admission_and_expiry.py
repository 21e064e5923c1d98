"""Admission and expiry in custom jobs."""

import numpy as np
import pytest

import spotps
from custom_jobs import run_custom_job


def test_refused_update_keeps_the_occurrence_counts(tmp_path):
    data_path = tmp_path / "clicks.csv"
    data_path.write_text("label,ad\n" + "".join(f"{row % 2},a{row % 5}\n" for row in range(2000)))

    def update_twice(unit):
        keys = unit.examples.distinct_keys
        with pytest.raises(ValueError, match="expected a finite value"):
            unit.update("weights", keys, np.full(len(keys), np.inf))
        unit.update("weights", keys, np.ones(len(keys)))

    job = spotps.Job([spotps.Table("weights")], data=data_path)
    model, _ = run_custom_job(job, tmp_path / "out", update_twice, ["--admission-count=200"])
    assert len(model["weights"]) == 5


def test_table_option_of_zero_overrides_the_command(tmp_path):
    tables = [spotps.Table("exempt", options={"expiry_runs": 0, "admission_count": 0}),
              spotps.Table("default")]
    model, _ = run_custom_job(spotps.Job(tables, 1, 1), tmp_path / "out",
                              lambda unit: unit.update("exempt", [1], [1.0]),
                              ["--expiry-runs=1", "--admission-count=3"])
    assert model["exempt"].keys.tolist() == [1]
    assert [(table["spec"]["expiry_run_count"], table["spec"]["admission_count"])
            for table in model.metadata["tables"]] == [(0, 0), (1, 3)]


def test_validation_units_read_the_exported_model(tmp_path):
    data_path = tmp_path / "ratings.csv"
    data_path.write_text("label,item\n" + "".join(f"{row % 5},i{row}\n" for row in range(100)))
    tables = [spotps.Table("weights", options={"initial_stddev": 1})]
    keys = expired_key, admitted_key, rare_key, _ = [1, 2, 3, 4]
    model, _ = run_custom_job(spotps.Job(tables, 1, 1), tmp_path / "first",
                              lambda unit: unit.update("weights", [expired_key], [1.0]))
    pulled_rows = []

    def process_unit(unit):
        if unit.is_validation:
            pulled_rows.append(unit.pull("weights", keys))
        unit.update("weights", [admitted_key, rare_key], [[1.0, 2], [1.0, 0]])
        unit.set_loss(1)

    job = spotps.Job(tables, data=data_path, validation=data_path, init_model=model.directory)
    model, _ = run_custom_job(job, tmp_path / "second", process_unit,
                              ["--expiry-runs=1", "--admission-count=2", "--unit-size=50"])
    assert model["weights"].keys.tolist() == [admitted_key]
    assert pulled_rows and (np.array(pulled_rows) == model["weights"].lookup(keys)).all()


def test_warm_start_without_data_keeps_admission_and_expiry(tmp_path):
    def run_night(name, keys, arguments, init_model=None):
        job = spotps.Job([spotps.Table("weights")], 1, 1, init_model=init_model)
        return run_custom_job(job, tmp_path / name,
                              lambda unit: unit.update("weights", keys, np.ones(len(keys))),
                              arguments)[0]

    model = run_night("first", [1, 1], ["--expiry-runs=1", "--admission-count=2"])
    assert run_night("second", [2, 2, 3], [], model.directory)["weights"].keys.tolist() == [2]
