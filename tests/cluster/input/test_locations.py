"""Which files a path, pattern or URL names, and when a file counts as unchanged."""

import os
import shutil

import pytest

from harness import run_spotps
from input_files import check_feature_counts, count_features, generate_criteo_text
from storage_server import StorageServer, make_environment

SYNTHETIC_DATA = ["--data", "synthetic:rows=100"]


@pytest.mark.parametrize("arguments", [
    ["train", *SYNTHETIC_DATA, "--output", "file:///model"],
    ["train", *SYNTHETIC_DATA, "--output", "gs://bucket/model"],
    ["train", *SYNTHETIC_DATA, "--output", "s3:/bucket/model"],
    ["train", "--output", "out", "--data", "hdfs://clicks"],
    ["convert", *SYNTHETIC_DATA, "--output", "s3://bucket/clicks"],
    ["generate", "--rows", 10, "--output", "S3://bucket/clicks"],
    ["init", "--output", "s3://bucket/credentials"],
    ["export", "--model", "gs://bucket/model"]])
def test_an_unsupported_url_is_refused(tmp_path, arguments):
    result = run_spotps(*arguments, check=False, cwd=tmp_path)
    assert result.returncode != 0
    assert f"{arguments[-1]} is a URL" in result.stderr
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("pattern, row_count", [
    ("spark/*", 10), ("athena", 20), ("athena/*", 20), ("day[1].tsv", 30)])
def test_patterns_follow_the_rules_of_a_directory(tmp_path, pattern, row_count):
    files = {"spark/part-0": generate_criteo_text(10), "spark/_SUCCESS": "",
             "spark/_temporary/0/part-0": generate_criteo_text(10),
             "athena/q.csv": generate_criteo_text(20), "athena/q.csv.metadata": "\x08\x00\x01",
             "day[1].tsv": generate_criteo_text(30), "day1.tsv": generate_criteo_text(40)}
    with StorageServer() as server:
        for name, text in files.items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(text)
            server.put_object(f"/bucket/{name}", text.encode())
        for root in [tmp_path, "s3://bucket"]:
            result = run_spotps("convert", "--data", f"{root}/{pattern}", "--output",
                                tmp_path / "binary", env=os.environ | make_environment(server.url))
            assert f"wrote {row_count} rows" in result.stderr


def test_a_copy_with_another_modification_time_is_accepted(start_train, tmp_path):
    text = generate_criteo_text(9000)
    path = tmp_path / "clicks.tsv"
    path.write_text(text)
    train = start_train("--data", path, "--model", "integer", "--workers", 2, "--unit-size", 256,
                        "--compute-time-ms", 100)
    train.wait_for_commits()
    os.replace(shutil.copy(path, tmp_path / "copy.tsv"), path)
    check_feature_counts(train, count_features(text))
