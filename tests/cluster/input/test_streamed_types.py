"""A remote file that workers stream has the column types of a local copy."""

import gzip
import json

import pytest

from storage_server import StorageServer
from test_converted_types import make_prices
from test_value_keys import train_model


@pytest.mark.parametrize("compression_level", [
    pytest.param(1, id="below_8_mib"),
    pytest.param(0, id="above_8_mib", marks=pytest.mark.xfail(
        strict=True, raises=AssertionError,
        reason="journal/bugs/remote-compressed-file-typed-from-its-start.md"))])
def test_remote_gzip_has_the_types_of_a_local_copy(tmp_path, compression_level):
    def infer_types(name, location):
        metadata = json.loads((train_model(tmp_path / name, location) / "model.json").read_text())
        return metadata["input_schema"]["inferred_columns"]

    cells = ["unknown"] * 10_000 + make_prices(50_000)
    text = "label,padding,value\n" + "".join(
        f"{index % 2},{'x' * 240},{cell}\n" for index, cell in enumerate(cells))
    path = tmp_path / "rows.csv.gz"
    path.write_bytes(gzip.compress(text.encode(), compression_level))
    with StorageServer() as server:
        server.put_object("/bucket/rows.csv.gz", path.read_bytes())
        remote_types = infer_types("remote", f"{server.url}/bucket/rows.csv.gz")
    assert remote_types == infer_types("local", path)
