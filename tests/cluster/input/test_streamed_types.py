"""A remote file that workers stream has the column types of a local copy."""

import gzip
import json

import pytest

from harness import run_spotps
from storage_server import StorageServer
from test_converted_types import make_prices
from test_value_keys import train_model


@pytest.mark.parametrize("compression_level, has_schema", [
    pytest.param(1, False, id="below_8_mib"),
    pytest.param(0, True, id="above_8_mib_with_schema"),
    pytest.param(0, False, id="above_8_mib", marks=pytest.mark.xfail(
        strict=True, raises=AssertionError,
        reason="journal/bugs/remote-compressed-file-typed-from-its-start.md"))])
def test_remote_gzip_has_the_types_of_a_local_copy(tmp_path, compression_level, has_schema):
    def infer_types(name, *arguments):
        metadata = json.loads((train_model(tmp_path / name, *arguments) / "model.json").read_text())
        return metadata["input_schema"]["inferred_columns"]

    cells = ["unknown"] * 10_000 + make_prices(50_000)
    text = "label,padding,value\n" + "".join(
        f"{index % 2},{'x' * 240},{cell}\n" for index, cell in enumerate(cells))
    path = tmp_path / "rows.csv.gz"
    path.write_bytes(gzip.compress(text.encode(), compression_level))
    (tmp_path / "schema.yaml").write_text(run_spotps("schema", "--data", path).stdout)
    options = ["--schema", tmp_path / "schema.yaml"] * has_schema
    with StorageServer() as server:
        server.put_object("/bucket/rows.csv.gz", path.read_bytes())
        remote_types = infer_types("remote", f"{server.url}/bucket/rows.csv.gz", *options)
    assert remote_types == infer_types("local", path)
