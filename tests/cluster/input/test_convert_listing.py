"""`convert` reads the same files in each of its passes."""

from harness import run_spotps
from job_commands import use_storage
from storage_server import StorageServer
from test_value_spellings import copy_released_model


def test_file_that_arrives_during_a_conversion_is_ignored(monkeypatch, tmp_path):
    rows = b"label,value\n" + b"1,25\n" * 10

    def add_file(request):
        if request.path == "/bucket/day/part-0.csv":
            storage.put_object("/bucket/day/part-1.csv", rows)

    with StorageServer() as storage:
        use_storage(storage, monkeypatch, tmp_path)
        storage.put_object("/bucket/day/part-0.csv", rows)
        storage.select_request_fault = add_file
        conversion = run_spotps("convert", "--data", "s3://bucket/day/", "--output",
                                tmp_path / "day.spotps")
    assert "wrote 10 rows" in conversion.stderr
    run_spotps("convert", "--data", tmp_path / "day.spotps", "--model",
               copy_released_model(tmp_path), "--output", tmp_path / "copy.spotps")
