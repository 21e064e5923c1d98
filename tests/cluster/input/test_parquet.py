"""Parquet input. Requires the module, and pyarrow from `make install-optional`."""

import csv
import datetime
import decimal
import itertools
import os
import random
import shutil
import signal
import subprocess
import sys
import uuid
from pathlib import Path

import pytest

import spotps
from harness import make_command, read_export, run_spotps
from input_files import (check_feature_counts, compute_criteo_key, compute_csv_key, count_features,
                         generate_criteo_text)
from parquet_files import write_parquet_files
from storage_server import StorageServer, make_environment

PROGRAM_PATH = Path(make_command([])[0])
SMALL_CLUSTER = ["--servers", 2, "--coordinator-count", 1]
SMALL_PAGES = {"data_page_size": 256, "write_batch_size": 64, "row_group_size": 700}
# Every codec, and every way to locate and encode a page.
WRITER_OPTIONS = [
    {},
    {**SMALL_PAGES, "compression": "zstd", "write_page_index": True},
    {**SMALL_PAGES, "compression": "gzip", "use_dictionary": False, "flavor": "spark"},
    {**SMALL_PAGES, "compression": "brotli", "dictionary_pagesize_limit": 512},
    {**SMALL_PAGES, "compression": "lz4", "data_page_version": "2.0", "write_page_index": True,
     "dictionary_pagesize_limit": 512},
    {**SMALL_PAGES, "compression": "none", "use_dictionary": False,
     "store_decimal_as_integer": True, "use_compliant_nested_type": False,
     "column_encoding": {"user": "DELTA_BINARY_PACKED", "site": "DELTA_BYTE_ARRAY",
                         "price": "BYTE_STREAM_SPLIT"}},
]


@pytest.fixture(scope="module")
def write_files():
    """write_files((path, columns, options), ...) writes Parquet files."""
    return write_parquet_files


def make_typed_columns(row_count):
    generator = random.Random(1)
    draw = generator.randrange
    generators = {
        "site": lambda: generator.choice(["news", " é ", "", "a,\"b\"", "NULL"]),
        "user": lambda: draw(-500, 500),
        "small": lambda: draw(-3, 3),
        "unsigned": lambda: 2**64 - 1 - draw(3),
        "unsigned32": lambda: 2**32 - 1 - draw(3),
        "count": lambda: float(draw(9) * 10**7),
        "price": generator.random,
        "ratio": lambda: draw(9) / 10,
        "mobile": lambda: draw(2) == 1,
        "cost": lambda: decimal.Decimal(draw(-9, 9)) / 4,
        "day": lambda: datetime.date(1969, 12, 30) + datetime.timedelta(draw(5)),
        "hour": lambda: datetime.datetime(2024, 2, 29, draw(24), microsecond=123 * draw(2)),
        "time": lambda: datetime.time(draw(24), 30),
        "request": lambda: uuid.UUID(int=draw(5) << 100 | 0xabc),
        "tags": lambda: [generator.choice(["a", "b c", "d", None]) for _ in range(draw(4))],
        "items": lambda: [draw(300) for _ in range(generator.choice([0, 1, 2] * 50 + [2500]))],
    }
    return {"label": [draw(3) == 0 for _ in range(row_count)],
            **{name: [generate() if draw(8) else None for _ in range(row_count)]
               for name, generate in generators.items()}}


def write_csv(path, columns):
    def format_cell(value):
        if not isinstance(value, list):
            return value
        return "|".join(str(element) for element in value if element is not None)
    with path.open("w") as file:
        csv.writer(file).writerows([columns, *(map(format_cell, row)
                                               for row in zip(*columns.values()))])


def make_criteo_columns(text):
    names = ["label", *(f"I{n}" for n in range(1, 14)), *(f"C{n}" for n in range(1, 27))]
    return {name: list(cells if name[0] == "C" else map(int, cells))
            for name, cells in zip(names, zip(*(line.split("\t") for line in text.splitlines())))}


def count_keys(output_directory, *arguments):
    run_spotps("train", "--model", "integer", *SMALL_CLUSTER, "--output", output_directory,
               *arguments)
    return read_export(output_directory / "model")


def run_convert(location, tmp_path, *arguments, **options):
    return run_spotps("convert", "--data", location, "--output", tmp_path / "binary", *arguments,
                      check=False, **options)


def test_a_table_has_the_same_keys_as_csv_and_as_parquet(write_files, tmp_path):
    columns = make_typed_columns(1500)
    write_files(*((tmp_path / "parquet" / str(index), columns, options)
                  for index, options in enumerate(WRITER_OPTIONS)))
    write_csv(tmp_path / "table.csv",
              {name: values * len(WRITER_OPTIONS) for name, values in columns.items()})
    arguments = ["--cross", "site,tags", "--workers", 5, "--unit-size", 37, "--epochs", 2]
    assert (count_keys(tmp_path / "actual", "--data", tmp_path / "parquet", *arguments)
            == count_keys(tmp_path / "expected", "--data", tmp_path / "table.csv", *arguments,
                          "--list-columns", "tags,items"))


@pytest.mark.parametrize("has_page_index", [False, True])
def test_later_epochs_seek_backwards_in_a_row_group(write_files, tmp_path, has_page_index):
    columns = make_typed_columns(700)
    write_files((tmp_path / "table", columns, {**SMALL_PAGES, "write_page_index": has_page_index}))
    write_csv(tmp_path / "table.csv", columns)
    arguments = ["--list-columns", "tags,items", "--workers", 3, "--unit-size", 50, "--epochs", 4]
    assert (count_keys(tmp_path / "actual", "--data", tmp_path / "table", *arguments)
            == count_keys(tmp_path / "expected", "--data", tmp_path / "table.csv", *arguments))


def test_python_reads_parquet_before_and_after_importing_pytorch(write_files, tmp_path):
    pytest.importorskip("torch")
    columns = make_typed_columns(100)
    write_files(*((tmp_path / str(index), columns, options)
                  for index, options in enumerate(WRITER_OPTIONS)))
    read = "import sys, spotps; print(sum(map(len, spotps.read_examples(sys.argv[1]))))"
    for script in [f"import torch; {read}", f"{read}; import torch"]:
        output = subprocess.check_output([sys.executable, "-c", script, tmp_path])
        assert int(output) == 100 * len(WRITER_OPTIONS)


def test_a_model_of_parquet_scores_csv_and_parquet_alike(write_files, tmp_path):
    columns = {**make_typed_columns(1000), "weight": [1, 2.5] * 500}
    features = {name: columns[name] for name in columns if name not in ("label", "weight")}
    write_files((tmp_path / "table", columns, {}), (tmp_path / "features", features, SMALL_PAGES))
    write_csv(tmp_path / "features.csv", features)
    run_spotps("train", "--data", tmp_path / "table", "--weight-column", "weight", "--cross",
               "site,tags", *SMALL_CLUSTER, "--output", tmp_path / "out")
    actual, expected = (
        run_spotps("predict", "--model", tmp_path / "out" / "model", "--data", tmp_path / name)
        .stdout.splitlines() for name in ["features", "features.csv"])
    assert actual == expected
    assert len(actual) == 1000 and len(set(actual)) > 500


@pytest.mark.parametrize("is_remote", [False, True])
def test_feature_counts_are_exact_under_faults(write_files, start_train, tmp_path, is_remote):
    text = generate_criteo_text(6000)
    columns = make_criteo_columns(text)
    paths = [tmp_path / "parts" / name for name in ["a", "b", "empty"]]
    write_files((paths[0], columns, {"row_group_size": 2500, "compression": "zstd"}),
                (paths[1], columns, {"data_page_size": 1024, "write_page_index": True}),
                (paths[2], {name: [] for name in columns}, {}))
    with StorageServer() as server:
        server.requires_signature = True
        faults = itertools.cycle([None] * 5 + ["unavailable"] + [None] * 5 + ["truncate"])
        server.select_fault = lambda: next(faults)
        for path in paths:
            server.put_object(f"/bucket/parts/{path.name}", path.read_bytes())
        data = ["s3://bucket/parts", "--format", "parquet"] if is_remote else [tmp_path / "parts"]
        train = start_train("--data", *data, "--model", "integer", "--workers", 3, "--servers", 2,
                            "--unit-size", 256, "--compute-time-ms", 80, "--restart-delay-ms", 100,
                            environment=make_environment(server.url))
        train.wait_for_commits()
        train.signal_process("worker", 0, signal.SIGKILL)
        train.signal_process("worker", 1, signal.SIGTERM)
        train.signal_process("server", 0, signal.SIGKILL)
        compute_key = compute_csv_key if is_remote else compute_criteo_key
        check_feature_counts(train, count_features(2 * text, compute_key))


@pytest.mark.parametrize("has_page_index", [False, True])
def test_only_the_needed_columns_are_fetched_and_only_once(write_files, tmp_path, has_page_index):
    generator = random.Random(1)
    users = [generator.getrandbits(60) for _ in range(200_000)]
    needed_columns = {"label": [user % 2 for user in users], "user": users}
    options = {"row_group_size": 100_000, "write_page_index": has_page_index}
    write_files((tmp_path / "needed", needed_columns, options),
                (tmp_path / "all", {"url": [generator.randbytes(30) for _ in users],
                                    **needed_columns}, options))
    with StorageServer() as server:
        ranges = []
        server.select_request_fault = lambda request: ranges.append(
            request.headers["Range"].removeprefix("bytes=").split("-"))
        server.put_object("/all", (tmp_path / "all").read_bytes())
        result = run_convert(f"{server.url}/all", tmp_path, "--ignore-columns", "url",
                             env={**os.environ, **make_environment(server.url)})
    assert "wrote 200000 rows" in result.stderr
    byte_count = sum(int(last) - int(first) + 1 for first, last in ranges)
    assert byte_count < 1.2 * (tmp_path / "needed").stat().st_size


def test_hive_partitions_and_struct_fields_are_columns(write_files, tmp_path):
    columns = {"label": [1, 0], "geo": [{"city": "x"}, None], "__index_level_0__": [5, 6]}
    root = tmp_path / "day=23"
    write_files(*((root / f"site={site}" / "part", columns, {})
                  for site in ["a%2Fb", "c", "__HIVE_DEFAULT_PARTITION__"]))
    write_csv(tmp_path / "table.csv", {"label": [1, 0] * 3, "geo.city": ["x", None] * 3,
                                       "site": ["a/b", "a/b", "c", "c", None, None]})
    expected = count_keys(tmp_path / "expected", "--data", tmp_path / "table.csv")
    for index, locations in enumerate([[root], [root / "site=*"], root.glob("*/part")]):
        assert count_keys(tmp_path / str(index), "--data", *locations) == expected


def test_python_workers_read_parquet(write_files, tmp_path):
    write_files((tmp_path / "table", {"label": [1], "a": [None], "b": [["x", "y"]]}, {}))
    job = spotps.Job([spotps.Table("sums", "int64", 2)], 1, data=tmp_path / "table")
    fields = []
    with spotps.LocalCluster(job, tmp_path / "out", arguments=["--epochs=1"]) as cluster:
        with cluster.connect_worker() as worker:
            for unit in worker.units():
                fields += unit.examples.fields.tolist()
                unit.push()
    assert fields == [1, 1]


def test_errors_name_the_file_the_row_and_the_value(write_files, tmp_path):
    write_files((tmp_path / "labels", {"label": ["1", "x", None, "0"], "a": [1, 2, 3, 4]}, {}),
                (tmp_path / "map", {"label": [1], "a": [1], "attributes": [[("k", 1)]]}, {}))
    assert 'labels: row 2: label is "x"' in run_convert(tmp_path / "labels", tmp_path).stderr
    assert "wrote 2 rows" in run_convert(tmp_path / "labels", tmp_path, "--max-bad-rows", 2).stderr
    assert 'map: column "attributes" is a map' in run_convert(tmp_path / "map", tmp_path).stderr
    assert run_convert(tmp_path / "map", tmp_path, "--ignore-columns", "attributes").returncode == 0


def test_an_error_after_nulls_names_its_row(write_files, tmp_path):
    columns = {"label": [0, 1] * 3, "a": [None, "1", None, "x", "2", "x"]}
    write_files((tmp_path / "table", columns, {}))
    arguments = [tmp_path / "table", tmp_path, "--numeric-columns", "a"]
    assert 'row 4: column "a" is "x"' in run_convert(*arguments).stderr
    assert 'row 6: column "a" is "x"' in run_convert(*arguments, "--max-bad-rows", 1).stderr


def read_keys(path, **options):
    return [key for examples in spotps.read_examples(path, **options)
            for key in examples.keys.tolist()]


@pytest.mark.parametrize("page_version", ["1.0", "2.0"])
def test_runs_of_levels_and_indexes_have_the_keys_of_csv(write_files, tmp_path, page_version):
    generator = random.Random(1)
    row_count = 20_000
    columns = {"label": [row % 2 for row in range(row_count)]}
    for bit_width in range(14):
        cells = [f"v{index}" for index in range(1 << bit_width)]
        while len(cells) < row_count:
            cell = f"v{generator.randrange(1 << bit_width)}" if generator.randrange(4) else None
            cells += [cell] * generator.choice([1] * 200 + [7, 8, 9, 33] * 5 + [1100])
        columns[f"c{bit_width}"] = cells[:row_count]
    write_files((tmp_path / "table", columns, {"data_page_size": 700, "write_batch_size": 501,
                                               "data_page_version": page_version}))
    write_csv(tmp_path / "table.csv", columns)
    assert read_keys(tmp_path / "table") == read_keys(tmp_path / "table.csv")


def test_a_file_without_rows_may_have_typed_columns(write_files, tmp_path):
    write_files((tmp_path / "0", {"label": [], "small": []}, {}),
                (tmp_path / "1", {"label": [1], "small": [1]}, {}))
    assert "wrote 1 row" in run_convert(tmp_path, tmp_path).stderr


def test_a_compressed_page_of_nulls_may_have_no_value_bytes(write_files, tmp_path):
    path = tmp_path / "table"
    write_files((path, {"ratio": [None], "label": [1], "site": ["news"]},
                 {"data_page_version": "2.0", "use_dictionary": False, "write_statistics": False}))
    expected_keys = read_keys(path)
    # Sets is_compressed, which follows repetition_levels_byte_length, as Spark does.
    assert b"\x15\x00\x12" in path.read_bytes()[:40]
    path.write_bytes(path.read_bytes().replace(b"\x15\x00\x12", b"\x15\x00\x11", 1))
    assert read_keys(path) == expected_keys != []


@pytest.mark.parametrize("cell, stored_type, new_type, type_name", [
    (uuid.UUID(int=1), b"\xec", b"\x0c\x22", "geometry"),
    ([b"x"], b"\x3c", b"\x0c\x20", "variant")])
def test_a_column_of_a_new_logical_type_can_be_ignored(write_files, tmp_path, cell, stored_type,
                                                       new_type, type_name):
    path = tmp_path / "table"
    name = "request" if type_name == "geometry" else "payload"
    write_files((path, {"label": [1], name: [cell], "site": ["news"]}, {"store_schema": False}))
    expected_keys = read_keys(path, ignore_columns=name)
    # Replaces the field of the LogicalType union, which lengthens the footer by one byte.
    contents = path.read_bytes()
    footer_size = int.from_bytes(contents[-8:-4], "little")
    offset = contents.index(stored_type + b"\0\0\0", -8 - footer_size)
    path.write_bytes(contents[:offset] + new_type + contents[offset + 1:-8]
                     + (footer_size + 1).to_bytes(4, "little") + b"PAR1")
    assert f'column "{name}" is a {type_name}, which' in run_convert(path, tmp_path).stderr
    assert read_keys(path, ignore_columns=name) == expected_keys != []


def test_a_damaged_file_is_refused_or_keeps_every_row(write_files, tmp_path):
    path = tmp_path / "table"
    write_files((path, make_typed_columns(200), {**SMALL_PAGES, "compression": "none",
                                                 "write_page_index": True, "store_schema": False}))
    contents = path.read_bytes()
    path.write_bytes(contents[:-1])
    assert f"{path} is not a readable Parquet file" in run_convert(path, tmp_path).stderr
    for offset in range(8, len(contents), len(contents) // 30):
        path.write_bytes(contents[:offset] + b"\xff" * 4 + contents[offset + 4:])
        result = run_convert(path, tmp_path, errors="replace")
        assert (result.returncode == 1 and str(path) in result.stderr
                or result.returncode == 0 and "wrote 200 rows" in result.stderr), offset


def test_a_program_without_the_module_says_how_to_add_it(tmp_path):
    (tmp_path / "table").write_bytes(b"PAR1\x15\x04\x15\x00")
    result = subprocess.run([shutil.copy(PROGRAM_PATH, tmp_path), "convert", "--data", "table",
                             "--output", "binary"], cwd=tmp_path, capture_output=True, text=True)
    assert "table is a Parquet file" in result.stderr and "install micromamba" in result.stderr
