"""The same rows give the same result however they are stored, or are refused."""

import decimal

import numpy as np
import pytest

import spotps
from harness import read_export, run_spotps
from parquet_files import write_parquet_files


def run_train(output_directory, *arguments, check=True):
    return run_spotps("train", "--workers", 1, "--servers", 2, "--coordinator-count", 1,
                      "--output", output_directory, *arguments, check=check)


def convert_text(path, text, *arguments):
    """Writes text to path, and returns the path of its converted file."""
    path.write_text(text)
    run_spotps("convert", "--data", path, "--output", path.with_suffix(".spotps"), *arguments)
    return path.with_suffix(".spotps")


def read_counts(output_directory):
    """Returns the sorted (row count, click count) of an integer model's keys."""
    return sorted(read_export(output_directory / "model")["sums"].values())


def test_converted_files_have_one_key_for_each_boolean(tmp_path):
    text = "label,flag\n" + "1,Y\n0,N\n" * 100
    paths = [convert_text(tmp_path / "1.csv", text),
             convert_text(tmp_path / "2.csv", text + "0,U\n")]
    result = run_train(tmp_path / "out", "--model", "integer", "--data", *paths, check=False)
    if result.returncode == 0:
        assert read_counts(tmp_path / "out") == [(1, 0), (200, 0), (200, 200)]
    else:
        assert "was converted with other options" in result.stderr


def test_invalid_label_of_converted_file_is_skipped(tmp_path):
    path = convert_text(tmp_path / "clicks.csv", "label,site\n" + "1,a\n0,a\n" * 100 + "2,a\n",
                        "--max-bad-rows", 1)
    run_train(tmp_path / "out", "--model", "integer", "--data", path, "--max-bad-rows", 1)
    assert read_counts(tmp_path / "out") == [(200, 100)]


def test_parquet_page_with_excess_value_count_is_refused(tmp_path):
    path = tmp_path / "rows.parquet"
    columns = {"site": [f"s{row % 5}" if row % 3 else None for row in range(3000)],
               "label": [int(row % 5 == 0) for row in range(3000)]}
    write_parquet_files((path, columns, {"max_rows_per_page": 1001, "compression": "none"}))
    # Thrift's encodings of the 32-bit fields 1001 and 1003.
    path.write_bytes(path.read_bytes().replace(b"\x15\xd2\x0f", b"\x15\xd6\x0f", 1))
    result = run_train(tmp_path / "out", "--model", "integer", "--data", path, check=False)
    assert "is not a readable Parquet file" in result.stderr


ROW = {"ad": 123456789, "user": 2**53 + 5, "hour": "2024-01-31 00:00:00", "day": "2024-01-31"}


@pytest.fixture(scope="module")
def model_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("model")
    rows = (f"1,{','.join(map(str, ROW.values()))}\n"
            f"0,223456789,{2**53 + 105},2024-01-31 01:00:00,2024-02-01\n")
    (directory / "train.csv").write_text(f"label,{','.join(ROW)}\n" + rows * 100)
    run_train(directory / "out", "--data", directory / "train.csv")
    return directory / "out" / "model"


@pytest.mark.parametrize("cells", [{"ad": np.float32(ROW["ad"])},
                                   {"user": str(float(ROW["user"]))}], ids=["float32", "text"])
def test_rounded_identifier_is_refused(model_directory, cells):
    assert "has lost digits" in str(predict_row(model_directory, ROW | cells))


@pytest.mark.parametrize("cells", [{"hour": ROW["day"]}, {"day": np.datetime64(ROW["day"], "ns")}],
                         ids=["date", "timestamp"])
def test_date_and_its_midnight_have_one_key(model_directory, cells):
    actual, expected = spotps.Predictor(model_directory).predict([ROW | cells, ROW])
    assert actual == expected


def train_on_text(directory, text, *arguments, encoding="utf-8"):
    """Returns the directory of an lr model."""
    (directory / "train.csv").write_text(text, encoding)
    run_train(directory / "out", "--data", directory / "train.csv", *arguments)
    return directory / "out" / "model"


def predict_row(model, row):
    """Returns the prediction, or the message of a ValueError."""
    try:
        return spotps.Predictor(model).predict([row])[0]
    except ValueError as error:
        return str(error)


def test_partition_number_has_the_key_of_a_stored_column(tmp_path):
    write_parquet_files((tmp_path / "rows" / "hour=07" / "part.parquet", {"ad": [1]}, {}))
    model = train_on_text(tmp_path, "label,hour,ad\n" + "1,7,1\n0,8,1\n" * 100)
    line = run_spotps("predict", "--model", model, "--data", tmp_path / "rows").stdout
    assert np.float32(line) == predict_row(model, {"hour": 7, "ad": 1})


def test_unlabeled_row_of_column_names_is_scored_or_refused(tmp_path):
    model = train_on_text(tmp_path, "label,sports,news\n" + "1,sports,\n0,,news\n" * 100)
    result = run_spotps("predict", "--model", model, "--data", "-", check=False,
                        input="sports,news\nsports,\nsports,news\n,news\n")
    if result.returncode == 0:
        assert len(result.stdout.split()) == 3
    else:
        assert "header" in result.stderr


@pytest.mark.parametrize("value", [np.float32(1.125), decimal.Decimal("1.125")],
                         ids=["float32", "decimal"])
def test_typed_number_fits_a_column_with_decimal_commas(tmp_path, value):
    model = train_on_text(tmp_path, "label;price\n" + "1;1,125\n0;2,5\n" * 100,
                          "--decimal-separator", ",")
    assert str(predict_row(model, {"price": value})) == str(predict_row(model, {"price": "1,125"}))


def test_parquet_numbers_fit_a_column_with_decimal_commas(tmp_path):
    prices = [decimal.Decimal("1.125"), decimal.Decimal("2.5")] * 100
    write_parquet_files(*((tmp_path / "rows" / name, {"label": [1, 0] * 100, "price": values}, {})
                          for name, values in [("a", prices), ("b", list(map(float, prices)))]))
    (tmp_path / "rows" / "c").write_text("label;price\n" + "1;1,125\n0;2,5\n" * 100)
    run_train(tmp_path / "out", "--model", "integer", "--data", tmp_path / "rows",
              "--decimal-separator", ",")
    assert read_counts(tmp_path / "out") == [(300, 0), (300, 300)]


def test_repeated_header_above_numbers_is_skipped_without_labels(tmp_path):
    model = train_on_text(tmp_path, "label,site,ad\n" + "1,a,7\n0,b,8\n" * 100)
    result = run_spotps("predict", "--model", model, "--data", "-", input="site,ad\na,7\n" * 2)
    assert len(result.stdout.split()) == 2


def test_unlabeled_address_with_commas_is_one_row(tmp_path):
    model = train_on_text(tmp_path, "label,user,address\n" + "1,a,x\n0,b,y\n" * 100)
    arguments = ["predict", "--model", model, "--data", "-"]
    text = 'user,address\na,"Ann Lee\n12 Main St, Apt 4\nSpringfield, IL\nUSA"\nb,y\n'
    assert len(run_spotps(*arguments, input=text).stdout.split()) == 2
    result = run_spotps(*arguments, input=text.replace(", ", ","), check=False)
    assert "quotes join 4 lines" in result.stderr


def test_predictor_accepts_its_own_latin_1_column_name(tmp_path):
    model = train_on_text(tmp_path, "label,caf\xe9\n" + "1,a\n0,b\n" * 100, encoding="latin-1")
    lines = run_spotps("predict", "--model", model, "--data", tmp_path / "train.csv").stdout.split()
    (name,) = spotps.Predictor(model).columns
    assert str(predict_row(model, {name: "a"})) == str(np.float32(lines[0]))


def test_adjacent_unlabeled_addresses_are_one_row(tmp_path):
    model = train_on_text(tmp_path, "label,billing,shipping\n" + "1,x,a\n0,y,b\n" * 100)
    address = '"Ann\n12 Main St, Apt 4\nSpringfield, IL, 62701"'
    result = run_spotps("predict", "--model", model, "--data", "-",
                        input=f"billing,shipping\n{address},{address}\nx,a\n")
    assert len(result.stdout.split()) == 2
