"""A file has the same rows and keys, however --data names it."""

import os
import urllib.parse

import pytest

import spotps
from harness import FIXTURE_DIRECTORY, run_spotps
from parquet_files import write_parquet_files
from storage_server import StorageServer


def read_keys(locations):
    return [key for examples in spotps.read_examples(locations) for key in examples.keys]


@pytest.mark.parametrize("locations", [
    ["logs"], ["logs/**/*.svm"], ["logs/day1", "logs/day2", "./logs//day2"],
    ["logs/day1", "logs/day2", "logs/day1/../day2/part.svm", "hard-link.svm"]])
def test_file_with_several_paths_is_read_once(tmp_path, monkeypatch, locations):
    for day in (1, 2):
        (tmp_path / f"logs/day{day}").mkdir(parents=True)
        (tmp_path / f"logs/day{day}/part.svm").write_text(f"1 {day}:1\n")
    (tmp_path / "logs/current").symlink_to("day2")  # It precedes day1 in name order.
    os.link(tmp_path / "logs/day2/part.svm", tmp_path / "hard-link.svm")
    monkeypatch.chdir(tmp_path)
    assert read_keys(locations) == [1, 2]


@pytest.fixture
def partition_urls(tmp_path):
    """Writes two Hive partitions below tmp_path. partition_urls(safe) returns their URLs."""
    names = [f"hour={hour}%3A00/part.parquet" for hour in (10, 11)]
    write_parquet_files(*((tmp_path / "table" / name, {"label": [0, 1]}, {})
                          for name in names))
    with StorageServer() as server:
        for name in names:
            server.put_object(f"/{name}", (tmp_path / "table" / name).read_bytes())
        yield lambda safe: [f"{server.url}/{urllib.parse.quote(name, safe)}" for name in names]


@pytest.mark.parametrize("safe_characters", ["/", "/="])
def test_partitions_in_encoded_urls_have_the_local_keys(tmp_path, partition_urls, safe_characters):
    expected_keys = read_keys(tmp_path / "table")
    assert len(set(expected_keys)) == 2
    assert read_keys(partition_urls(safe_characters)) == expected_keys


def test_model_of_reading_version_2_keeps_its_predictions(partition_urls):
    """Version 0.3.0 trained the model on such URLs, and printed these predictions."""
    output = run_spotps("predict", "--model", FIXTURE_DIRECTORY / "reading-v2/model",
                        "--data", *partition_urls("/=")).stdout
    assert output.split() == ["0.27216962"] * 2 + ["0.75649256"] * 2
