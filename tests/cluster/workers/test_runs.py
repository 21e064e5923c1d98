"""Attempts that cover a run of units, on real processes."""

import signal

from input_files import check_feature_counts, count_features, generate_criteo_text
from integer_job import check_job_result, make_integer_arguments


def get_mean_run_length(train):
    commits = train.read_commits()
    return len(commits) / len(set(commits[:, 2]))


def test_runs_are_exact_while_workers_are_killed(start_train):
    train = start_train(*make_integer_arguments(2000, 150), "--workers", 3, "--servers", 2,
                        "--restart-delay-ms", 0)
    train.wait_for_commits()
    for index in range(3):
        train.signal_process("worker", index, signal.SIGKILL)
    train.wait_for_success()
    check_job_result(train.output_directory, clock_count=150, partition_count=2000)
    assert train.read_report()["reassignment_count"] > 0
    assert get_mean_run_length(train) > 2


def test_plan_does_not_depend_on_the_worker_count(start_train, start_spotps, tmp_path):
    text = generate_criteo_text(60_000)
    (tmp_path / "clicks.tsv").write_text(text)
    expected_counts = count_features(text)
    trains = []
    for worker_count in [0, 6]:
        trains.append(start_train("--model", "integer", "--data", tmp_path / "clicks.tsv",
                                  "--workers", worker_count, "--servers", 2,
                                  output_directory=tmp_path / f"out-{worker_count}"))
        if worker_count == 0:  # The run length must not depend on this machine's core count.
            start_spotps("worker", "--coordinators", trains[-1].get_coordinators(), "--threads=1")
        check_feature_counts(trains[-1], expected_counts)
    assert len({(train.read_report()["partition_count"], train.read_report()["clock_count"])
                for train in trains}) == 1
    assert get_mean_run_length(trains[0]) > 2
