"""Cells that the sample has missed."""

import pytest

from harness import run_spotps
from parquet_files import write_parquet_files
from test_value_keys import read_keys, train_model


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


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/input-limits-of-the-sample.md")
@pytest.mark.parametrize("cell", ["$1.50", "1,5"])
def test_formatted_fraction_among_prices_has_the_key_of_its_number(tmp_path, model, cell):
    def read_last_keys(name, last_cell):
        return read_keys(write_prices(tmp_path / name, last_cell), "--model", model)[-2:]

    assert read_last_keys("formatted.tsv", cell) == read_last_keys("plain.tsv", "1.5")


@pytest.mark.parametrize("cell", ["1.5", "7.0", "-3", "1e+05", "unknown", "A-12", "1.2.3", "v1.5"])
def test_other_cells_among_whole_numbers_are_accepted(tmp_path, model, cell):
    assert predict_rows(model, write_prices(tmp_path / "rows.tsv", cell)).returncode == 0


def write_codes(path, row_count, rare_cells):
    rows = [f"{index % 2}\t{index % 20}\n" for index in range(row_count)]
    for index, cell in enumerate(rare_cells):
        rows[row_count * 7 // 18 + index] = f"1\t{cell}\n"
    path.write_text("label\tcode\n" + "".join(rows))
    return path


def test_rare_formatted_cells_among_codes_are_categories_whether_or_not_sampled(tmp_path):
    cells = ["3,4", "1,234", "$1.50", "12.5%"]
    short_path = write_codes(tmp_path / "short.tsv", 1000, cells)
    long_path = write_codes(tmp_path / "long.tsv", 2_000_000, cells)
    assert "drops_na: true" not in run_spotps("schema", "--data", short_path).stdout
    assert "drops_na: true" in run_spotps("schema", "--data", long_path).stdout
    sampled_model = train_model(tmp_path / "sampled", short_path)
    unsampled_model = train_model(tmp_path / "unsampled", long_path)
    train_model(tmp_path / "next", short_path, "--init-model", unsampled_model)
    assert read_keys(short_path, "--model", unsampled_model) == read_keys(
        write_codes(tmp_path / "copy.tsv", 1000, cells), "--model", sampled_model)


def test_every_spelling_of_a_null_is_an_empty_kept_cell(tmp_path, model):
    (tmp_path / "rows.tsv").write_text(
        "label\tprice\n" + "".join(f"1\t{cell}\n" for cell in ["", "\\N", "NULL", "NaN", "NA"]))
    write_parquet_files((tmp_path / "rows.parquet",
                         {"label": [1] * 3, "price": [None, float("nan"), 1.5]}, {}))
    lines = run_spotps("predict", "--model", model, "--keep-columns=price", "--data",
                       tmp_path / "rows.tsv", "--data", tmp_path / "rows.parquet").stdout
    assert [line.split("\t")[0] for line in lines.splitlines()] == [
        "", "", "", "", "NA", "", "", "1.5"]
