"""--keep-columns and --slice-by find a partition column that is no feature."""

from harness import run_spotps
from job_commands import JobCluster
from parquet_files import write_parquet_files
from test_value_keys import train_model

COLUMNS = {"label": [0, 1], "site": ["a", "b"]}


def train_weighted_model(directory):
    (directory / "rows.csv").write_text("label,site,w\n" + "0,a,2\n1,b,1\n" * 100)
    return train_model(directory / "trained", directory / "rows.csv", "--weight-column=w")


def test_partition_that_the_location_spells_out_is_kept(tmp_path):
    write_parquet_files((tmp_path / "campaign=7/part", COLUMNS, {}))
    arguments = ["--model", train_weighted_model(tmp_path), "--data", tmp_path / "campaign=7"]
    result = run_spotps("predict", *arguments, "--keep-columns=campaign")
    assert result.stdout.split()[::2] == ["7", "7"]
    assert "\n7\tlabel\t2\t" in run_spotps("evaluate", *arguments, "--slice-by=campaign").stdout


def test_workers_keep_the_partition_of_an_uninspected_file_without_weights(storage, start_spotps,
                                                                           tmp_path):
    write_parquet_files((tmp_path / "part", COLUMNS, {}))
    for index in range(140):
        storage.put_object(f"/bucket/rows/campaign={index % 4}/part-{index}",
                           (tmp_path / "part").read_bytes())
    arguments = ["--model", train_weighted_model(tmp_path), "--data", "s3://bucket/rows/",
                 "--keep-columns=campaign"]
    cluster = JobCluster(start_spotps, tmp_path)
    cluster.start_command("worker", "--threads=1")
    command = cluster.start_command("predict", "--servers=2", *arguments, "--output",
                                    tmp_path / "out")
    command.wait_for_success()
    expected_output = run_spotps("predict", *arguments).stdout
    assert (tmp_path / "out/predictions.tsv").read_text() == expected_output
