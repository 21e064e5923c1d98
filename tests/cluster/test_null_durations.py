"""A column takes the unit of its first durations."""

import pytest

from parquet_files import write_parquet_files
from test_value_keys import predict_file, train_model


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/null-column-never-gains-duration-unit.md")
def test_column_without_values_gains_the_unit_of_a_warm_start(tmp_path):
    def write_values(name, values, type_name):
        path = tmp_path / f"{name}.parquet"
        columns = {"label": [0, 1] * 400, "site": ["a"] * 800, "value": values * 400}
        write_parquet_files((path, columns, {"types": {"value": type_name}}))
        return path

    seconds_path = write_values("s", [-60, 20], "duration[s]")
    nanoseconds_path = write_values("ns", [-60 * 10**9, 20 * 10**9], "duration[ns]")
    model = train_model(tmp_path / "first", write_values("null", [None, None], "null"))
    model = train_model(tmp_path / "second", seconds_path, "--init-model", model)
    assert predict_file(model, nanoseconds_path) == predict_file(model, seconds_path)
