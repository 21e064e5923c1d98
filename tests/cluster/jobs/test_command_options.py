"""Empty values, and the precedence of the command line, the environment and --config."""

import os

import pytest

from harness import get_status, run_spotps, wait_until
from job_commands import JobCluster


@pytest.fixture
def cluster(start_spotps, tmp_path):
    return JobCluster(start_spotps, tmp_path)


@pytest.mark.parametrize("text, expected_text", [
    ('[generate]\nformat = ""\nrows = 1\n', "spotps.conf:2: --format is empty"),
    ("[generate]\nrows = 1\n[bogus]\n", "spotps.conf:3: [bogus] is not a command")])
def test_invalid_configuration_line_is_named(tmp_path, text, expected_text):
    (tmp_path / "spotps.conf").write_text(text)
    refusal = run_spotps("generate", "--config", tmp_path / "spotps.conf", check=False)
    assert refusal.returncode == 1 and expected_text in refusal.stderr


@pytest.mark.parametrize("arguments", [["--init-model", ""], ["--init-model="], ["--staleness", ""],
                                       ["--weight-column=", "--seed=1"], ["--config", ""]], ids=str)
def test_empty_value_is_refused(tmp_path, arguments):
    refusal = run_spotps("train", "--model", "integer", "--data", "synthetic:rows=100", "--workers",
                         1, "--output", tmp_path / "out", *arguments, check=False)
    assert refusal.returncode >= 100
    assert f"{arguments[0].rstrip('=')}: the value is empty" in refusal.stderr


def test_empty_value_does_not_take_the_next_argument(tmp_path):
    refusal = run_spotps("server", "--coordinators", "127.0.0.1:1", "--listen", "127.0.0.1:0",
                         "--data-directory", tmp_path, "--name=", "--machine=rack-1", check=False)
    assert refusal.returncode >= 100 and "--name: the value is empty" in refusal.stderr


def test_column_name_and_dashboard_address_may_be_empty(tmp_path):
    (tmp_path / "input.csv").write_text("0,1,a\n1,0,b\n" * 10)
    run_spotps("train", "--model", "integer", "--data", tmp_path / "input.csv", "--columns", "",
               "label", "site", "--dashboard=", "--workers", 1, "--output", tmp_path / "out")


def test_environment_precedes_the_configuration_of_a_worker(cluster, tmp_path):
    (tmp_path / "spotps.conf").write_text("[worker]\nname = from-file\nthreads = 1\n")
    cluster.start_submitter("--model", "integer", "--compute-time-ms", 10_000, "--output",
                            tmp_path / "out")
    cluster.start_command("worker", "--config", tmp_path / "spotps.conf",
                          environment={"SPOTPS_WORKER_NAME": "from-environment"})
    (worker,) = wait_until(lambda: (get_status(cluster.address) or {}).get("workers"), "the worker")
    assert worker["name"] == "from-environment"


def test_variable_that_a_command_does_not_use_is_not_checked(cluster, tmp_path):
    environment = os.environ | {"SPOTPS_COORDINATORS": "not an address:x"}
    run_spotps("status", "--coordinators", cluster.address, env=environment)
    run_spotps("generate", "--rows", 1,
               env=environment | {"SPOTPS_CREDENTIALS": str(tmp_path / "absent")})
