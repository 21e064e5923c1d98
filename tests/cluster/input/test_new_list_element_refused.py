import pytest

from harness import run_spotps
from parquet_files import write_parquet_files
from test_input_consistency import predict_row, run_train


@pytest.mark.parametrize("element", ["video clips", "video games"], ids=["control", "compound"])
def test_new_list_element_is_accepted(tmp_path, element):
    columns = {"label": [1, 0] * 100, "tags": [["video", "los angeles"], ["games", "news"]] * 100}
    write_parquet_files((tmp_path / "rows.parquet", columns, {}))
    run_train(tmp_path / "out", "--data", tmp_path / "rows.parquet", "--list-separator", "|")
    path = tmp_path / "score.csv"
    path.write_text("label,tags\n" + "1,video|los angeles\n0,games|news\n" * 100 + f"1,{element}\n")
    result = run_spotps("predict", "--model", tmp_path / "out/model", "--data", path)
    assert len(result.stdout.split()) == 201
    assert predict_row(tmp_path / "out/model", {"tags": element}) == \
        predict_row(tmp_path / "out/model", {"tags": [element]})
