"""After cluster/ is deleted, a snapshot stands in only for a job with the same result."""

import json
import shutil

import pytest

import spotps
from harness import DEFAULT_TIMEOUT_SECONDS, run_spotps, wait_until
from job_commands import make_rows, read_key_counts
from snapshot_files import kill_train, list_snapshots, wait_for_snapshots

SMALL_JOB = ["--unit-size", 10, "--workers", 2, "--coordinator-count", 1, "--servers", 2]
SLOW_JOB = [*SMALL_JOB, "--compute-time-ms", 40, "--snapshot-interval-seconds", 0.1]


def write_rows(directory, key, row_count):
    """Returns the arguments of an integer job on these rows."""
    (directory / f"{key}.libsvm").write_bytes(make_rows(key, row_count))
    return ["--model", "integer", "--data", directory / f"{key}.libsvm"]


def discard_job(start_train, *arguments):
    train = start_train(*arguments)
    wait_for_snapshots(train)
    kill_train(train)
    shutil.rmtree(train.output_directory / "cluster")
    return train.output_directory


@pytest.mark.parametrize("keys, options, expected_keys, is_restored", [
    ([1, 2], [], [1, 2], True), ([1, 2, 3], [], [1, 2, 3], False), ([2], [], [2], False),
    ([1, 2, 3], ["--restore"], [1, 2], True)], ids=["copied", "added", "removed", "restore"])
def test_model_has_the_current_files(start_train, tmp_path, keys, options, expected_keys,
                                     is_restored):
    directory = tmp_path / "input"

    def write_files(keys):
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
        for key in keys:
            (directory / f"{key}.libsvm").write_bytes(make_rows(key, 500))

    write_files([1, 2])
    arguments = ["--model", "integer", "--data", directory, *SLOW_JOB]
    discard_job(start_train, *arguments)
    write_files(keys)
    train = start_train(*arguments, *options)
    train.wait_for_success()
    assert read_key_counts(train.output_directory) == dict.fromkeys(expected_keys, 500)
    assert (train.read_report()["restored_unit_count"] > 0) == is_restored


@pytest.mark.parametrize("pattern, new_night, is_restored", [
    ("night1/model", "night1", False), ("night*", "night2", False), ("night*", "night0", True)])
def test_model_continues_the_current_init_model(start_train, tmp_path, pattern, new_night,
                                                is_restored):
    run_spotps("train", *write_rows(tmp_path, 1, 10), *SMALL_JOB, "--output", tmp_path / "night1")
    arguments = [*write_rows(tmp_path, 3, 1000), "--init-model", tmp_path / pattern, *SLOW_JOB]
    discard_job(start_train, *arguments)
    shutil.rmtree(tmp_path / new_night, ignore_errors=True)
    run_spotps("train", *write_rows(tmp_path, 2, 10), *SMALL_JOB, "--output", tmp_path / new_night)
    train = start_train(*arguments)
    train.wait_for_success()
    assert read_key_counts(train.output_directory) == {1 if is_restored else 2: 10, 3: 1000}
    assert (train.read_report()["restored_unit_count"] > 0) == is_restored


def test_built_in_model_is_judged_on_the_current_validation(start_train, tmp_path):
    path = tmp_path / "validation.libsvm"
    path.write_bytes(make_rows(1, 100))
    (tmp_path / "rows.libsvm").write_bytes(make_rows(1, 1000))
    arguments = ["--data", tmp_path / "rows.libsvm", "--validation", path, *SLOW_JOB]
    discard_job(start_train, *arguments)
    path.write_bytes(make_rows(1, 200))
    train = start_train(*arguments)
    train.wait_for_success()
    assert train.read_report()["validation_example_count"] == 200
    assert train.read_report()["restored_unit_count"] > 0


@pytest.mark.parametrize("change", ["none", "validation", "worker-command"])
def test_custom_job_is_restored_only_unchanged(tmp_path, capfd, change):
    def start_cluster(worker_command, *arguments):
        return spotps.LocalCluster(job, output, worker_count=1, worker_command=worker_command,
                                   arguments=["--coordinator-count=1", "--unit-size=10",
                                              "--snapshot-interval-seconds=0.05", *arguments])

    def run_units(cluster, unit_count=None):
        with cluster.connect_worker(pipeline_depth=1) as worker:
            for index, unit in enumerate(worker.units()):
                unit.update("counts", [0], [[len(unit.examples)]])
                unit.set_predictions([0.5] * len(unit.examples))
                assert unit.push()
                if index + 1 == unit_count:
                    break

    output, rows, validation = [tmp_path / name for name in ["out", "a.libsvm", "b.libsvm"]]
    rows.write_bytes(make_rows(1, 200))
    validation.write_bytes(make_rows(1, 20))
    job = spotps.Job([spotps.Table("counts", "int64", 1)], data=rows, validation=validation)
    with start_cluster(["sleep", "100"]) as cluster:
        run_units(cluster, 5)
        wait_until(lambda: list_snapshots(output), "a snapshot")
    shutil.rmtree(output / "cluster")
    validation_row_count = 40 if change == "validation" else 20
    validation.write_bytes(make_rows(1, validation_row_count))
    if change == "none":  # This refusal follows all checks of an unrequested restore.
        with pytest.raises(spotps.Error, match="status 1"):
            start_cluster(["sleep", "100"]).stop()
        assert "restored only on request" in capfd.readouterr().err
    with start_cluster(["sleep", "101" if change == "worker-command" else "100"],
                       *["--restore"] * (change == "none")) as cluster:
        run_units(cluster)
        wait_until((output / "report.json").exists, "the report", DEFAULT_TIMEOUT_SECONDS)
        wait_until((output / "model").exists, "the model")
    report = json.loads((output / "report.json").read_text())
    assert spotps.load_model(output / "model")["counts"].lookup([0]).tolist() == [[200]]
    assert report["validation_example_count"] == validation_row_count
    assert (report["restored_unit_count"] > 0) == (change == "none")


def test_restore_with_job_id_can_be_repeated(start_train, tmp_path):
    arguments = [*write_rows(tmp_path, 1, 1000), *SLOW_JOB]
    snapshot = list_snapshots(discard_job(start_train, *arguments))[-1]
    job_id = json.loads((snapshot / "model.json").read_text())["job_id"]
    for _ in range(2):
        run_spotps("train", *arguments, "--job-id", job_id, "--output", snapshot.parent.parent)
    assert read_key_counts(snapshot.parent.parent) == {1: 1000}


def test_pattern_matches_a_snapshot_only_by_name(start_train, tmp_path):
    nights = tmp_path / "nights"
    run_spotps("train", *write_rows(tmp_path, 1, 10), *SMALL_JOB, "--output", nights / "1")
    discard_job(start_train, *write_rows(tmp_path, 2, 1000), *SLOW_JOB).rename(nights / "2")
    for name, pattern, expected_keys in [("a", "**", {1, 3}), ("b", "*/snapshots/*", {2, 3})]:
        run_spotps("train", *write_rows(tmp_path, 3, 10), *SMALL_JOB,
                   "--init-model", nights / pattern, "--output", tmp_path / name)
        assert set(read_key_counts(tmp_path / name)) == expected_keys
    refusal = run_spotps("train", *write_rows(tmp_path, 3, 10), *SMALL_JOB, "--init-model",
                         nights / "*/snapshots/*", "--output", nights / "2", check=False)
    assert "matches no published model" in refusal.stderr
