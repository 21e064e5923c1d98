"""The shortest text of a large float32 has the float's key in converted files too."""

import pytest

from harness import run_spotps
from parquet_files import write_parquet_files
from test_converted_types import check_text_predictions, convert_days
from test_value_keys import train_model


@pytest.mark.xfail(reason="journal/bugs/converted-float-text-has-other-key.md", strict=True)
def test_converted_float_text_is_scored_as_its_text_or_refused(tmp_path):
    path = tmp_path / "floats.parquet"
    write_parquet_files((path, {"label": [0, 1] * 100, "value": [2.0**30, 2.0**32] * 100},
                         {"types": {"value": "float32"}}))
    model = train_model(tmp_path / "out", path)
    paths = convert_days(tmp_path, [["1073741800", "4294967300"]], "--ignore-columns", "site")
    if run_spotps("predict", "--model", model, "--data", *paths, check=False).returncode == 0:
        check_text_predictions(model, paths)
