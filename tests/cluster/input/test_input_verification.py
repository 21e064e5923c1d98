"""Input whose width, permissions or size make it hard to describe or to verify."""

import os

import pytest

from harness import run_spotps
from job_commands import JobCluster, make_rows, read_key_counts
from parquet_files import write_parquet_files


def test_file_with_ten_thousand_columns_is_trained_on(tmp_path):
    names = [f"feature_{index}" for index in range(10_000)]
    rows = [[row % 2, *(f"0.{(row + index) % 97 + 1:02}" for index in range(len(names)))]
            for row in range(20)]
    (tmp_path / "rows.csv").write_text(
        "".join(",".join(map(str, cells)) + "\n" for cells in [["label", *names], *rows]))
    run_spotps("train", "--model", "integer", "--data", tmp_path / "rows.csv", "--workers", 1,
               "--servers", 2, "--coordinator-count", 1, "--output", tmp_path / "out")
    assert sum(read_key_counts(tmp_path / "out").values()) == 20 * len(names)


def make_parquet_rows(directory):
    write_parquet_files((directory / "part", {"label": [0, 1] * 5, "site": list("ab") * 5}, {}))
    return (directory / "part").read_bytes()


@pytest.mark.parametrize("may_read_log", [True, False])
def test_partition_of_a_delta_table_with_an_unlistable_root_is_refused(storage, tmp_path,
                                                                       may_read_log):
    storage.put_object("/bucket/table/_delta_log/00000000000000000000.json", b"{}")
    storage.put_object("/bucket/table/day=1/part", make_parquet_rows(tmp_path))
    storage.select_request_fault = lambda request: None if "day" in request.path or \
        (may_read_log and "list-type" not in request.path) else "deny"
    result = run_spotps("convert", "--data", "s3://bucket/table/day=1/", "--output",
                        tmp_path / "out", check=False)
    assert result.returncode == 1
    assert ("is a Delta Lake table" if may_read_log else "--plain-directories") in result.stderr


@pytest.mark.parametrize("directory, options", [
    ("day=1", ["--plain-directories"]), ("day1", []), ("data/day1", ["--plain-directories"])])
def test_plain_directory_with_an_unlistable_parent_is_read(storage, tmp_path, directory, options):
    storage.put_object(f"/bucket/table/{directory}/part", make_parquet_rows(tmp_path))
    storage.select_request_fault = lambda request: None if "day" in request.path else "deny"
    result = run_spotps("convert", "--data", f"s3://bucket/table/{directory}/", *options,
                        "--output", tmp_path / "out")
    assert "wrote 10 rows" in result.stderr


def test_iceberg_data_without_readable_metadata_is_refused(storage, tmp_path):
    storage.put_object("/bucket/table/metadata/00001-5d1c.metadata.json", b"{}")
    storage.put_object("/bucket/table/data/part", make_parquet_rows(tmp_path))
    storage.select_request_fault = lambda request: "deny" if "metadata" in request.path else None
    result = run_spotps("convert", "--data", "s3://bucket/table/data/", "--output",
                        tmp_path / "out", check=False)
    assert result.returncode == 1 and "--plain-directories" in result.stderr


@pytest.mark.parametrize("marker, expected_text", [
    ("data/day=1/.hoodie_partition_metadata", "is a Hudi table"),
    ("data/day=1/.hoodie_partition_metadata.parquet", "is a Hudi table"),
    ("metadata/version-hint.text", "is an Iceberg table"),
    ("metadata/v1.metadata.json", "is an Iceberg table"),
    ("metadata/columns.json", "wrote 10 rows")])
def test_other_tables_with_an_unlistable_root_are_refused(storage, tmp_path, marker, expected_text):
    storage.put_object(f"/bucket/table/{marker}", b"1")
    storage.put_object("/bucket/table/data/day=1/part", make_rows(1))
    storage.select_request_fault = lambda request: \
        "deny" if "list-type" in request.path and "day" not in request.path else None
    result = run_spotps("convert", "--data", "s3://bucket/table/data/day=1/", "--output",
                        tmp_path / "out", check=False)
    assert expected_text in result.stderr


@pytest.mark.parametrize("copy_time", [1_700_000_000, 1_700_000_000.5], ids=["archive", "exact"])
def test_copy_that_differs_outside_the_samples_is_not_trained_on(start_spotps, tmp_path, copy_time):
    """Among 500 files, one of 1.2 MB is large enough that release 0.3.0 only sampled it."""
    (tmp_path / "input").mkdir()
    for index in range(500):
        (tmp_path / "input" / f"small-{index}").write_text("0 1:1\n")
    path = tmp_path / "input" / "large"
    path.write_text("1 1:1\n" * 200_000)
    os.utime(path, (0, 1_700_000_000.5))
    cluster = JobCluster(start_spotps, tmp_path)
    submitter = cluster.start_submitter("--model", "integer", "--data", path.parent, "--output",
                                        tmp_path / "out")
    cluster.wait_for_phase("running")
    path.write_text("1 1:1\n" * 5000 + "1 2:1\n" + "1 1:1\n" * 194_999)
    os.utime(path, (0, copy_time))
    cluster.start_worker()
    assert submitter.wait_for_exit() == 4 and "large changed during the job" in submitter.read_log()
