"""The shortest text of a large float32 has the float's key in converted files too."""

from harness import run_spotps
from parquet_files import write_parquet_files
from test_converted_types import check_text_predictions, convert_days
from test_value_keys import train_model


def test_converted_float_text_is_scored_as_its_text_or_refused(tmp_path):
    path = tmp_path / "floats.parquet"
    write_parquet_files((path, {"label": [0, 1] * 100, "value": [2.0**30, 2.0**32] * 100},
                         {"types": {"value": "float32"}}))
    model = train_model(tmp_path / "out", path)
    paths = convert_days(tmp_path, [["1073741800", "4294967300"]], "--ignore-columns", "site")
    for arguments in (["predict", "--model", model],
                      ["convert", "--model", model, "--output", tmp_path / "merged"]):
        result = run_spotps(*arguments, "--data", *paths, check=False)
        assert result.returncode == 1 and "convert the text with the --model" in result.stderr
    check_text_predictions(
        model, convert_days(tmp_path, [["1073741800", "4294967300"]], "--model", model))
