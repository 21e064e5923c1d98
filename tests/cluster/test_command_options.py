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


def test_empty_value_does_not_take_the_next_argument(cluster, tmp_path):
    cluster.start_command("server", "--listen", "127.0.0.1:0", "--threads", 1, "--data-directory",
                          tmp_path / "server", "--name=", "--machine=rack-1")
    wait_until(lambda: len(cluster.get_status()["servers"]) == 3, "the server has joined")
    assert "rack-1" in [server["machine"] for server in cluster.get_status()["servers"]]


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
