"""The order of listed files, and the directories that are refused, locally and in a bucket."""

import json
import os

import pytest

import spotps
from harness import run_spotps

ROW = "1 1:1\n"


@pytest.fixture(params=["local", "bucket"])
def write_files(request, storage, tmp_path):
    """write_files({name: text}) returns the path or URL of the files' root."""
    def write(files):
        for name, text in files.items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(text)
            storage.put_object(f"/bucket/{name}", text.encode())
        return tmp_path if request.param == "local" else "s3://bucket"
    return write


def run_convert(directory, location):
    return run_spotps("convert", "--data", location, "--output", directory / "binary",
                      check=False).stderr


@pytest.mark.parametrize("name_format, pattern", [("logs/hour={}/part-0", "logs"),
                                                  ("day_{}", "day_*")])
def test_numbers_in_names_sort_as_numbers(write_files, name_format, pattern):
    root = write_files({name_format.format(number): f"1 {number}:1\n" for number in range(24)})
    keys = [key for examples in spotps.read_examples(f"{root}/{pattern}") for key in examples.keys]
    assert keys == list(range(24))


@pytest.mark.parametrize("expected_text, markers", [
    ("Delta Lake", {"_delta_log/00000.json": "{}"}),
    ("Hudi", {".hoodie/hoodie.properties": ""}),
    ("Iceberg", {"metadata/v1.metadata.json": "{}"}),
    ("_started_1 has no _committed_1", {"data/day=1/_started_1": ""}),
    ("_committed_2 has removed part-tid-1-c0",
     {"data/day=1/_committed_2": json.dumps({"removed": ["part-tid-1-c0"]})})])
def test_a_table_with_obsolete_files_is_refused(write_files, tmp_path, expected_text, markers):
    files = {"data/day=1/part-tid-1-c0": ROW, "data/day=1/part-tid-2-c0": 2 * ROW, **markers}
    root = write_files({f"table/{name}": text for name, text in files.items()})
    for suffix in ["/data", "", "/data/day=1/", "/data/day=*", "/data/day=1/part-*"]:
        assert expected_text in run_convert(tmp_path, f"{root}/table{suffix}")
    assert not (tmp_path / "binary").exists()
    assert "wrote 2 rows" in run_convert(tmp_path, f"{root}/table/data/day=1/part-tid-2-c0")


def test_committed_output_beside_a_table_is_read(write_files, tmp_path):
    root = write_files({"table/_delta_log/00000.json": "{}", "metadata/columns.json": "{}",
                        "data/part-tid-2-c0": 2 * ROW, "data/_started_1": "", "data/_started_2": "",
                        "data/_committed_2": json.dumps({"removed": ["part-tid-0-c0"]}),
                        "data/_committed_vacuum3": json.dumps({"removed": ["part-tid-1-c0"]})})
    assert "wrote 2 rows" in run_convert(tmp_path, f"{root}/data")


@pytest.mark.parametrize("fault, expected_text", [("deny", "wrote 2 rows"),
                                                  ("unavailable", "HTTP status 503")])
def test_an_ancestor_prefix_may_be_denied_but_not_unavailable(storage, tmp_path, fault,
                                                              expected_text):
    storage.put_object("/bucket/logs/day=1/part", 2 * ROW.encode())
    storage.select_request_fault = lambda request: None if "day" in request.path else fault
    result = run_spotps("convert", "--data", "s3://bucket/logs/day=1/", "--output",
                        tmp_path / "out", check=False,
                        env=os.environ | {"SPOTPS_OUTAGE_TIMEOUT_MS": "200"})
    assert expected_text in result.stderr


@pytest.mark.parametrize("pattern, expected_keys", [
    ("underscore", [4]), ("clicks/**/*.svm", [1, 2, 3, 6]), ("clicks/**/*", [1, 2, 3, 6]),
    ("clicks/day={1,3}", [1, 3]), ("clicks/{day={1,2}/hour=5,top.svm}", [1, 2, 6])])
def test_patterns_select_partitions(write_files, pattern, expected_keys):
    names = [*(f"clicks/day={day}/hour=5/part.svm" for day in [1, 2, 3]),
             "underscore/_day=1/part.svm", "clicks/_temporary/0/part.svm", "clicks/top.svm"]
    root = write_files({name: f"1 {key}:1\n" for key, name in enumerate(names, 1)})
    keys = [key for examples in spotps.read_examples(f"{root}/{pattern}") for key in examples.keys]
    assert keys == expected_keys


@pytest.mark.parametrize("expected_text, markers", [
    ("Delta Lake", ["_delta_log/00007.json"]), ("Hudi", [".hoodie/hoodie.properties"]),
    ("Iceberg", ["metadata/1.crc", "metadata/2.crc", "metadata/3.metadata.json"])])
def test_a_table_is_found_after_an_empty_listing_page(storage, tmp_path, expected_text, markers):
    for name in [*markers, "data/day=1/part"]:
        storage.put_object(f"/bucket/table/{name}", ROW.encode())
    storage.select_request_fault = lambda request: "empty_first_page"
    assert expected_text in run_convert(tmp_path, "s3://bucket/table/data/day=1/")


@pytest.mark.parametrize("fault", [(200, "InternalError"), (200, None)], ids=["error", "no_xml"])
def test_a_listing_with_status_200_and_no_result_is_retried(storage, tmp_path, fault):
    storage.put_object("/bucket/logs/part", 2 * ROW.encode())
    faults = [fault]
    storage.select_request_fault = \
        lambda request: faults.pop() if faults and "list-type" in request.path else None
    assert "wrote 2 rows" in run_convert(tmp_path, "s3://bucket/logs/")
    assert not faults


def test_a_file_that_a_spark_stream_has_not_committed_is_refused(write_files, tmp_path):
    def format_batch(name):
        return "v1\n" + json.dumps({"path": f"s3a://bucket/stream/day=1/{name}", "action": "add"})

    root = write_files({"stream/_spark_metadata/9.compact": format_batch("part-a"),
                        "stream/_spark_metadata/10": format_batch("part-b"),
                        "stream/day=1/part-a": ROW, "stream/day=1/part-b": ROW})
    assert "wrote 2 rows" in run_convert(tmp_path, f"{root}/stream")
    write_files({"stream/day=1/part-c": ROW})
    for location in [f"{root}/stream", f"{root}/stream/day=1/"]:
        assert f"has not committed {root}/stream/day=1/part-c" in run_convert(tmp_path, location)


def test_a_spark_log_that_may_not_be_listed_is_read_by_name(storage, tmp_path):
    lines = [json.dumps({"path": f"s3a://bucket/stream/day=1/part-{batch}"}) for batch in range(4)]
    for batch, name in enumerate(["0", "1", "2.compact", "3"]):
        entries = lines[:batch + 1] if name.endswith(".compact") else [lines[batch]]
        storage.put_object(f"/bucket/stream/_spark_metadata/{name}",
                           "\n".join(["v1", *entries]).encode())
        storage.put_object(f"/bucket/stream/day=1/part-{batch}", ROW.encode())
    storage.select_request_fault = lambda request: \
        "deny" if "list-type" in request.path and "day" not in request.path else None
    assert "wrote 4 rows" in run_convert(tmp_path, "s3://bucket/stream/day=1/")
    storage.put_object("/bucket/stream/day=1/part-4", ROW.encode())
    assert "has not committed s3://bucket/stream/day=1/part-4" in run_convert(
        tmp_path, "s3://bucket/stream/day=1/")
