"""Servers restart at other addresses, on other machines and under other names."""

import shutil
import time

import pytest

from harness import read_export, wait_until
from paced_job import find_server
from server_group import ServerGroup, allocate_address

FREQUENT_CHECKPOINTS = ["--checkpoint-interval-ms", 500]
# For how long a test observes that something does not happen.
OBSERVATION_SECONDS = 3
# It never pulls, so a push is in flight whenever the job waits for a server.
PUSHING_WORKER = """
import os, time, numpy, spotps
with spotps.Worker() as worker:
    for unit in worker.units():
        while unit.clock == 5 and not os.path.exists({gate_path!r}):
            time.sleep(0.01)
        unit.update("t0", numpy.arange(100, dtype=numpy.uint64), numpy.ones(100, numpy.int64))
        unit.push()
"""


@pytest.fixture
def group(start_process, tmp_path):
    return ServerGroup(start_process, tmp_path)


def kill_servers_before_a_push(group):
    gate_path = group.directory / "gate"
    group.start_custom_job(table_count=1, shard_count=12, clock_count=10,
                           worker_source=PUSHING_WORKER.format(gate_path=str(gate_path)))
    group.wait_for_status(lambda status: status["committed_unit_count"] == 5, "5 commits")
    group.kill_servers(list(group.servers))
    gate_path.touch()


def check_pushes_finish(group):
    group.worker.wait_for_success()
    group.submitter.wait_for_success()
    assert read_export(group.output_directory / "model")["t0"] == dict.fromkeys(range(100), (10,))


def test_server_at_its_partners_address_acknowledges_only_its_own_stages(group):
    group.start_servers("ab")
    kill_servers_before_a_push(group)
    group.wait_for_server("b", state="lost")
    group.start_servers("b", address=group.settings["a"]["address"])
    group.wait_for_server("b", state="live")
    time.sleep(OBSERVATION_SECONDS)
    assert group.wait_for_status()["committed_unit_count"] == 5

    group.kill_servers("b")
    shutil.rmtree(group.directory / "b")
    group.start_servers("a", address=allocate_address())
    group.start_servers("b")
    check_pushes_finish(group)


def test_nothing_commits_while_both_servers_run_on_empty_directories(group):
    group.start_servers("ab")
    kill_servers_before_a_push(group)
    group.wait_for_server("b", state="lost")
    for label in "ab":
        group.start_servers(label, data_directory=group.directory / f"unmounted-{label}")
        group.wait_for_server(label, state="live")
    time.sleep(OBSERVATION_SECONDS)
    assert group.wait_for_status()["committed_unit_count"] == 5

    group.kill_servers("ab")
    for label in "ab":
        group.start_servers(label, data_directory=group.directory / label)
    check_pushes_finish(group)


def test_worker_survives_servers_that_restart_at_each_others_addresses(group):
    group.start_servers("abc")
    kill_servers_before_a_push(group)
    addresses = [group.settings[label]["address"] for label in "bca"]
    for label, address in zip("abc", addresses):
        time.sleep(1.5)  # The worker retries with the incomplete map.
        group.start_servers(label, address=address)
    check_pushes_finish(group)


def test_servers_without_a_name_option_keep_their_names_at_new_addresses(group):
    group.start_servers("abc", name=None, options=FREQUENT_CHECKPOINTS)
    group.start_integer_job()
    names = {group.settings[label]["address"] for label in "abc"}
    group.kill_servers("abc")
    for label in "abc":
        group.start_servers(label, address=allocate_address())
    status = group.wait_for_commits(8)
    assert {server["name"] for server in status["servers"]} == names
    group.check_job_finishes()


def test_new_server_at_the_first_address_of_another_takes_another_name(group):
    group.start_servers("ab", name=None)
    group.start_integer_job()
    first_address = group.settings["a"]["address"]
    group.start_servers("a", address=allocate_address())
    group.wait_for_server(first_address, state="live", address=group.settings["a"]["address"])
    group.start_servers("c", name=None, address=first_address)
    group.wait_for_status(
        lambda status: [server["synced_replica_count"] for server in status["servers"]] == [8] * 3,
        "three servers with replicas")
    group.check_job_finishes()


def test_moved_server_joins_after_a_new_server_has_taken_its_default_name(group):
    group.start_servers("ab", name=None)
    group.start_integer_job()
    first_address = group.settings["a"]["address"]
    group.kill_servers("a")
    group.wait_for_server(first_address, state="lost")
    group.start_servers("c", name=None, address=first_address)
    group.wait_for_server(first_address, state="live")
    group.start_servers("a", address=allocate_address())
    group.wait_for_status(
        lambda status: [server["state"] for server in status["servers"]] == ["live"] * 3)
    group.check_job_finishes()


def test_name_that_conflicts_with_the_data_directory_is_refused(group):
    group.start_servers("ab")
    group.start_integer_job()
    group.start_servers("a", name="other")
    server = group.servers.pop("a")
    wait_until(lambda: not server.is_running(), "the server's exit", timeout_seconds=30)
    assert server.wait_for_exit() != 0
    assert '--name is "other"' in server.read_log()
    assert 'belongs to server "a"' in server.read_log()
    group.start_servers("a", name="a")
    group.check_job_finishes()


@pytest.mark.parametrize("names", ["wxyz", "cdab"], ids=["new", "swapped"])
def test_directories_without_a_recorded_name_survive_wrong_names(group, names):
    group.start_servers("abcd", options=FREQUENT_CHECKPOINTS)
    group.start_integer_job()
    wait_until(lambda: all(len(group.list_files(label, "*.checkpoint")) >= 6 for label in "abcd"))
    group.wait_for_commits(2)
    group.kill_servers("abcd")
    for label in "abcd":
        group.wait_for_server(label, state="lost")
    for label, name in zip("abcd", names):
        (group.directory / label / "server-name").unlink(missing_ok=True)  # As in release 0.3.0.
        group.start_servers(label, name=name)
    for label, name in zip("abcd", names):
        group.wait_for_server(name, state="live", address=group.settings[label]["address"])
    time.sleep(OBSERVATION_SECONDS)

    group.kill_servers("abcd")
    for label in "abcd":
        group.start_servers(label, name=label)
    group.wait_for_commits(4)
    wait_until(lambda: all((group.directory / label / "server-name").exists() for label in "abcd"),
               "the recorded names")
    group.check_job_finishes()


def test_replaced_server_deletes_its_files_after_its_return(group):
    group.start_servers("abc", options=FREQUENT_CHECKPOINTS)
    group.start_integer_job()
    wait_until(lambda: group.list_files("a", "*.checkpoint"))
    group.kill_servers("a")
    group.wait_for_server("a", replica_count=0)
    group.wait_for_redundancy()
    group.start_servers("a")
    group.wait_for_server("a", synced_replica_count=8)
    assert group.run_command("drain-server", "a").returncode == 0
    wait_until(lambda: not group.list_files("a", "*.checkpoint"), "the deletion")
    group.check_job_finishes()


def test_replicas_on_one_machine_are_under_replicated(group):
    group.start_servers("ab")
    group.start_integer_job()
    group.start_servers("b", machine="a")
    group.wait_for_server("b", machine="a", state="live", synced_replica_count=12)
    status = group.wait_for_status()
    assert find_server(status, "a")["synced_replica_count"] == 12
    assert status["under_replicated_shard_count"] == 12
    assert group.run_command("ready", "--server", "b").returncode != 0

    group.start_servers("b", machine="b")
    wait_until(lambda: group.run_command("ready", "--server", "b").returncode == 0, "readiness")
    group.check_job_finishes()


def test_start_deletes_the_temporary_files_of_a_crash(group):
    data_directory = group.directory / "a"
    data_directory.mkdir()
    (data_directory / "server-name").write_text("a\n")
    for name in ["server-name.tmp", "ended-jobs.tmp"]:
        (data_directory / name).touch()
    group.start_servers("a")
    wait_until(lambda: "listens on" in group.servers["a"].read_log(), "the server's start")
    assert not list(data_directory.glob("*.tmp"))
    assert (data_directory / "server-name").read_text() == "a\n"
