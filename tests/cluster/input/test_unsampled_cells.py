"""A cell that the sample has missed is read as in the sample, or refused."""

import pytest

from harness import run_spotps
from parquet_files import write_parquet_files
from test_input_consistency import run_train
from test_value_keys import train_model


def write_prices(path, last_cell, row_count=1000):
    rows = "".join(f"{index % 2}\t{index % 500}\n" for index in range(row_count))
    path.write_text(f"label\tprice\n{rows}1\t{last_cell}\n")
    return path


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    directory = tmp_path_factory.mktemp("prices")
    return train_model(directory / "out", write_prices(directory / "rows.tsv", 1))


def predict_rows(model, path):
    return run_spotps("predict", "--model", model, "--data", path, check=False)


@pytest.mark.parametrize("cell", ["$1.50", "1,5", "12.5%", "1,234.50"])
def test_formatted_fraction_among_whole_numbers_is_refused(tmp_path, model, cell):
    result = predict_rows(model, write_prices(tmp_path / "rows.tsv", cell))
    assert result.returncode == 1
    assert f'rows.tsv:1002: column "price" is "{cell}"' in result.stderr
    write_parquet_files((tmp_path / "rows.parquet", {"label": [1], "price": [cell]}, {}))
    assert f'column "price" is "{cell}"' in predict_rows(model, tmp_path / "rows.parquet").stderr


@pytest.mark.parametrize("cell", ["1.5", "7.0", "-3", "1e+05", "unknown", "A-12", "1.2.3", "v1.5"])
def test_other_cells_among_whole_numbers_are_accepted(tmp_path, model, cell):
    assert predict_rows(model, write_prices(tmp_path / "rows.tsv", cell)).returncode == 0


def test_workers_refuse_a_formatted_fraction_outside_the_sample(tmp_path):
    path = write_prices(tmp_path / "rows.tsv", 1, row_count=2_000_000)
    lines = path.read_text().split("\n")
    lines[777_777] = "1\t$1.50"
    path.write_text("\n".join(lines))
    assert "drops_na: true" in run_spotps("schema", "--data", path).stdout
    result = run_train(tmp_path / "refused", "--data", path, check=False)
    assert result.returncode != 0
    assert 'rows.tsv:777778: column "price" is "$1.50"' in result.stderr
    run_train(tmp_path / "categories", "--data", path, "--categorical-columns=price")


def test_every_spelling_of_a_null_is_an_empty_kept_cell(tmp_path, model):
    (tmp_path / "rows.tsv").write_text(
        "label\tprice\n" + "".join(f"1\t{cell}\n" for cell in ["", "\\N", "NULL", "NaN", "NA"]))
    write_parquet_files((tmp_path / "rows.parquet",
                         {"label": [1] * 3, "price": [None, float("nan"), 1.5]}, {}))
    lines = run_spotps("predict", "--model", model, "--keep-columns=price", "--data",
                       tmp_path / "rows.tsv", "--data", tmp_path / "rows.parquet").stdout
    assert [line.split("\t")[0] for line in lines.splitlines()] == [
        "", "", "", "", "NA", "", "", "1.5"]
