"""Two machines start without their disks, which return later with the only copies of commits."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from check_integer_sums import read_commits
from coordinator_group import find_recover_command
from harness import pause_processes, read_trace_events, run_spotps, wait_until
from integer_job import check_job_result, make_job_arguments
from standing_cluster import StandingCluster

CLOCK_COUNT = 300
FULL_SPEED = 1000
PAUSED_STATUS = 4
QUARTER_SPEED = 0.25
RECOVERY_TIMEOUT_SECONDS = 25
REPLICAS_PER_SERVER = 16


class TracedJob:
    """An integer job whose worker records the acknowledgements."""

    def __init__(self, start_spotps, directory):
        self.cluster = StandingCluster(start_spotps, directory)
        self.group = self.cluster.coordinators
        self._directory = directory
        self._start_spotps = start_spotps
        self._clients = []

    def start_submitter(self):
        self._clients.append(self.cluster.start_command(
            "submit", *make_job_arguments(CLOCK_COUNT, 200), "--output", self._directory / "out"))
        return self._clients[-1]

    def start_worker(self):
        self._clients.append(self._start_spotps(
            "worker", *self.cluster.connection_arguments, "--name", "worker-0", "--threads", 2,
            environment={"SPOTPS_TRACE_DIRECTORY": str(self._directory),
                         "SPOTPS_SPEED_DIRECTORY": str(self._directory)}))

    def list_acknowledged_attempts(self):
        return read_trace_events(self._directory, "committed").keys()

    def wait_for_acknowledgements(self):
        count = len(self.list_acknowledged_attempts()) + 12
        wait_until(lambda: len(self.list_acknowledged_attempts()) >= count, "acknowledgements")

    def kill_clients_and_servers(self):
        for process in [*self._clients, *self.cluster.servers]:
            process.kill()

    def start_servers(self, indexes=(0, 1, 2)):
        for index in indexes:
            self.cluster.start_server(index)

    def unmount_disks(self, role):
        for index in (0, 1):
            os.rename(self._directory / f"{role}-{index}", self._directory / f"{role}-{index}.old")

    def mount_disk(self, role, index):
        shutil.rmtree(self._directory / f"{role}-{index}")
        os.rename(self._directory / f"{role}-{index}.old", self._directory / f"{role}-{index}")

    def copy_server_disks(self):
        for index in range(3):
            directory = self._directory / f"server-{index}"
            shutil.copytree(directory, f"{directory}.old")

    def swap_server_disks(self):
        for index in range(3):
            directory = self._directory / f"server-{index}"
            os.rename(directory, f"{directory}.swap")
            os.rename(f"{directory}.old", directory)
            os.rename(f"{directory}.swap", f"{directory}.old")

    def restart_with_disks(self, *indexes):
        self.group.kill(*indexes)
        for index in indexes:
            self.mount_disk("coordinator", index)
        self.group.start(*indexes)
        self.group.wait_for_voters()

    def restart_from_stale_log(self):
        self.group.kill(2)
        self.wait_for_acknowledgements()
        self.restart_without_disks()

    def restart_without_disks(self):
        """Requires that coordinator 2 is down."""
        self.group.kill(0, 1)
        self.kill_clients_and_servers()
        self.unmount_disks("coordinator")
        self.group.start(0, 1, 2)
        self.group.wait_for_recover_command(0, 1)

    def read_server_files(self):
        return {path: path.read_bytes() for path in self._directory.glob("server-?/job-*/*")}

    def list_checkpoints(self, server_index):
        return set(self._directory.glob(f"server-{server_index}/job-*/shard-*"))

    def add_servers(self, indexes):
        self.cluster.servers.extend(None for _ in indexes)
        self.start_servers(indexes)

    def restart_servers_and_sync(self, indexes):
        """Returns once each server has written new checkpoints, and every shard is synced."""
        for index in indexes:
            self.cluster.servers[index].kill()
        earlier_checkpoints = {index: self.list_checkpoints(index) for index in indexes}
        self.start_servers(indexes)
        wait_until(lambda: all(self.list_checkpoints(index) - earlier_checkpoints[index]
                               for index in indexes), "new checkpoints")
        self.cluster.wait_for_status(lambda status: status["under_replicated_shard_count"] == 0)

    def run_at_full_speed(self):
        (self._directory / "worker-0").write_text(f"{FULL_SPEED}\n")

    def check_result(self, acknowledged_attempts):
        check_job_result(self._directory / "out", CLOCK_COUNT)
        assert acknowledged_attempts <= set(read_commits(self._directory / "out")[:, 2].tolist())
        assert all(process.is_running() for process in self.group.processes)

    def finish_and_check(self, acknowledged_attempts=None):
        acknowledged_attempts = acknowledged_attempts or self.list_acknowledged_attempts()
        self.run_at_full_speed()
        self.start_servers()
        self.start_worker()
        self.start_submitter().wait_for_success()
        self.check_result(acknowledged_attempts)


@pytest.fixture
def job(start_spotps, tmp_path):
    traced_job = TracedJob(start_spotps, tmp_path)
    traced_job.start_worker()
    traced_job.start_submitter()
    traced_job.wait_for_acknowledgements()
    return traced_job


@pytest.mark.parametrize("restarts", [[(0, 1)], [(1,), (0,)], [(0,)]],
                         ids=["together", "one at a time", "only one"])
def test_returning_disks_restore_every_acknowledged_commit(job, restarts):
    job.restart_from_stale_log()
    job.start_servers()
    job.start_worker()
    submitter = job.start_submitter()
    wait_until(lambda: find_recover_command(submitter.read_log()), "the submitter says why")
    for indexes in restarts:
        job.restart_with_disks(*indexes)
    acknowledged_attempts = job.list_acknowledged_attempts()
    job.run_at_full_speed()
    submitter.wait_for_success()
    job.check_result(acknowledged_attempts)
    assert all(server.is_running() for server in job.cluster.servers)


def test_no_command_or_server_changes_anything_beside_two_empty_disks(job):
    job.restart_from_stale_log()
    acknowledged_attempts = job.list_acknowledged_attempts()
    server_files = job.read_server_files()
    job.start_servers()
    job.add_servers((3, 4))
    job.start_worker()
    job.start_submitter()
    commands = [job.cluster.start_command(*arguments) for arguments in
                [["status"], ["cancel"], ["drain-server", "server-0"], ["ready", "--server", "a"]]]
    expected_command = job.group.wait_for_recover_command(0, 1)
    for command in commands:
        assert command.wait_for_exit() == 1
        assert find_recover_command(command.read_log()) == expected_command
    for process in job.group.processes:
        assert wait_until(lambda: find_recover_command(process.read_log())) == expected_command
    assert server_files and job.read_server_files() == server_files
    assert job.list_acknowledged_attempts() == acknowledged_attempts
    job.kill_clients_and_servers()
    job.restart_with_disks(0, 1)
    job.finish_and_check()


def test_servers_may_have_been_on_the_unmounted_disks_too(job):
    job.restart_from_stale_log()
    job.unmount_disks("server")
    job.start_servers()
    for server in job.cluster.servers:
        wait_until(lambda: "listens on" in server.read_log(), "the server runs")
    job.kill_clients_and_servers()
    for index in (0, 1):
        job.mount_disk("server", index)
    job.restart_with_disks(0, 1)
    job.finish_and_check()


def test_job_continues_after_recover_if_the_third_log_has_every_commit(job):
    job.kill_clients_and_servers()
    job.group.write_keys(2)
    job.group.kill(2)
    job.restart_without_disks()
    job.group.accept_loss(0, 1)
    job.restart_servers_and_sync((0, 1, 2))
    job.cluster.run_command("drain-server", "server-0")  # It needs no commit.
    job.kill_clients_and_servers()
    job.finish_and_check()


def test_job_pauses_after_recover_if_the_servers_have_later_commits(job):
    job.restart_from_stale_log()
    job.group.accept_loss(0, 1)
    job.start_servers()
    assert [server.wait_for_exit() for server in job.cluster.servers] == [1, 1, 1]
    submitter = job.start_submitter()
    assert submitter.wait_for_exit() == PAUSED_STATUS
    assert "may lack committed work" in submitter.read_log()
    assert "is kept" not in submitter.read_log()


def restart_from_two_stale_logs(job):
    """Coordinator 0 starts on an old copy, 1 without its disk, and 2 on a disk that lags."""
    job.group.save_disk(0)
    job.group.kill(2)
    job.wait_for_acknowledgements()
    job.group.kill(0, 1)
    job.kill_clients_and_servers()
    job.group.restore_disk(0)
    os.rename(job.group.data_directories[1], f"{job.group.data_directories[1]}.old")
    job.group.start(0, 1, 2)
    job.group.wait_for_voters()
    job.cluster.wait_for_status()


@pytest.mark.parametrize("restarted_indexes", [(1,), (0, 1, 2)])
def test_job_waits_for_the_commits_on_a_returning_disk(job, restarted_indexes):
    restart_from_two_stale_logs(job)
    job.group.kill(*restarted_indexes)
    job.mount_disk("coordinator", 1)
    job.group.start(*restarted_indexes)
    job.group.wait_for_recover_command(0, 2)

    def read_status():
        result = job.cluster.run_command("status", check=False)
        return result.stdout + result.stderr
    wait_until(lambda: find_recover_command(read_status()), "status names the command")
    for index in (0, 2):
        job.group.kill(index)
        job.group.erase_disk(index)
        job.group.start(index)
    job.group.accept_loss(0, 2)
    job.finish_and_check()


def test_cluster_continues_once_a_later_disk_is_discarded(job):
    restart_from_two_stale_logs(job)
    job.group.write_keys(0)
    job.group.kill(1)
    job.mount_disk("coordinator", 1)
    job.group.start(1)
    job.group.wait_for_recover_command(0, 2)
    job.group.kill(1)
    job.group.erase_disk(1)
    job.group.start(1)
    job.group.check_keys()
    job.cluster.wait_for_status()


@pytest.mark.parametrize("has_old_copy", [False, True])
def test_later_log_replaces_one_that_the_servers_contradict(job, has_old_copy):
    job.restart_from_stale_log()
    if has_old_copy:  # Two logs of the same age, which need no operator.
        job.group.kill(0, 1, 2)
        job.group.erase_disk(0)
        subprocess.run(["cp", "-a", "--sparse=always", job.group.data_directories[2],
                        job.group.data_directories[0]], check=True)
        job.group.start(0, 1, 2)
        job.group.wait_for_voters()
    else:
        job.group.accept_loss(0, 1)
    job.start_servers()
    assert [server.wait_for_exit() for server in job.cluster.servers] == [1, 1, 1]
    submitter = job.start_submitter()
    assert submitter.wait_for_exit() == PAUSED_STATUS
    assert "that disk and two empty directories" in submitter.read_log()
    job.group.kill(0, 1, 2)
    job.mount_disk("coordinator", 1)
    for index in (0, 2):
        job.group.erase_disk(index)
    job.group.start(0, 1, 2)
    job.group.accept_loss(0, 2)
    job.finish_and_check()


@pytest.mark.parametrize("restarts", [[(0, 1)], [(1,), (0,)]], ids=["together", "one at a time"])
def test_returning_disks_are_retained_and_do_not_undo_a_cancellation(job, restarts):
    job.restart_from_stale_log()
    job.group.accept_loss(0, 1)
    job.cluster.wait_for_status()
    job.cluster.run_command("cancel")
    job.group.write_keys(2)  # The disk that stays then has the cancellation.
    for indexes in restarts:
        job.restart_with_disks(*indexes)
    assert job.cluster.wait_for_status()["phase"] == "cancelled"
    for directory in job.group.data_directories[:2]:
        wait_until(lambda: len(list(directory.glob("etcd/member-*"))) == 1)
        assert len(list(directory.glob("etcd/retained-member-*"))) == 1


def test_commits_survive_a_start_without_any_disk_that_has_seen_them(job):
    job.kill_clients_and_servers()
    job.copy_server_disks()
    job.group.write_keys(2)  # That log is then as new as the copies.
    job.group.kill(2)
    job.start_servers()
    job.start_worker()
    job.restart_from_stale_log()
    job.swap_server_disks()
    job.start_servers()
    job.start_worker()
    acknowledged_attempts = job.list_acknowledged_attempts()
    assert job.cluster.run_command("status", check=False).returncode == 1
    assert job.list_acknowledged_attempts() == acknowledged_attempts
    job.kill_clients_and_servers()
    job.swap_server_disks()
    job.restart_with_disks(0, 1)
    job.finish_and_check()


def test_returning_disks_without_more_commits_let_the_job_continue(job, tmp_path):
    job.kill_clients_and_servers()
    job.group.write_keys(2)  # That log then has every commit.
    job.group.kill(2)
    job.start_servers()  # Their registrations are log batches without commits.
    job.cluster.wait_for_status(lambda status: status["worker_count"] == 0
                                and status["under_replicated_shard_count"] == 0)
    earlier_attempts = read_trace_events(tmp_path, "pull_finished").keys()
    (tmp_path / "worker-0").write_text(f"{QUARTER_SPEED}\n")
    job.start_worker()
    wait_until(lambda: read_trace_events(tmp_path, "pull_finished").keys() - earlier_attempts,
               "a pull", RECOVERY_TIMEOUT_SECONDS)
    pause_processes([process.pid for process in job.group.processes[:2]])  # Prevents the commit.
    pause_time = time.time()
    wait_until(lambda: any(path.stat().st_mtime > pause_time
                           for path in tmp_path.glob("server-?/job-*/*.wal")),
               "a staged push", RECOVERY_TIMEOUT_SECONDS)
    job.restart_without_disks()
    job.restart_with_disks(0, 1)
    acknowledged_attempts = job.list_acknowledged_attempts()
    job.start_servers()
    job.start_worker()

    def has_new_commit():
        for server in job.cluster.servers:
            assert server.is_running(), server.read_log()
        return job.list_acknowledged_attempts() - acknowledged_attempts
    wait_until(has_new_commit, "a new commit", RECOVERY_TIMEOUT_SECONDS)


def test_job_resumes_without_an_exited_server_that_has_no_replica(job):
    job.kill_clients_and_servers()
    job.restart_servers_and_sync((0, 1, 2))
    job.cluster.wait_for_status(lambda status: all(
        server["synced_replica_count"] == REPLICAS_PER_SERVER for server in status["servers"]))
    job.kill_clients_and_servers()
    job.copy_server_disks()
    job.group.write_keys(2)  # That log is then as new as the copies.
    job.group.kill(2)
    job.start_servers()
    job.add_servers((3,))
    wait_until(lambda: job.list_checkpoints(3), "a replica on server 3")
    job.start_worker()
    job.restart_from_stale_log()
    job.swap_server_disks()
    job.group.accept_loss(0, 1)
    job.restart_servers_and_sync((0, 1, 2))
    job.start_servers((3,))
    assert job.cluster.servers[3].wait_for_exit() == 1
    job.cluster.wait_for_status(lambda status: status["phase"] == "paused"
                                and status["under_replicated_shard_count"] == 0)
    submitter = job.start_submitter()
    assert submitter.wait_for_exit() == PAUSED_STATUS
    assert "Resuming discards the commits that the log lacks" in submitter.read_log()
    acknowledged_count = len(job.list_acknowledged_attempts())
    submitter = job.start_submitter()
    job.start_worker()
    wait_until(lambda: not submitter.is_running()
               or len(job.list_acknowledged_attempts()) > acknowledged_count, "an exit or a commit")
    assert submitter.is_running(), submitter.read_log()


def test_recover_loses_nothing_once_one_disk_has_returned(job):
    job.restart_from_stale_log()
    job.group.kill(0, 1)
    job.mount_disk("coordinator", 0)
    job.group.start(0)
    job.group.wait_for_log_line(0, "all coordinators are required")
    result = job.cluster.run_command("recover", "--lost", job.group.addresses[1])
    assert "may be lost" not in result.stderr
    job.group.start(1)
    job.finish_and_check()


def test_returning_disk_of_an_earlier_release_is_compared(job, tmp_path):
    job.restart_from_stale_log()
    voter_path, = tmp_path.glob("coordinator-0.old/etcd/member-*/voter")
    voter_path.write_bytes(b"")  # Releases up to 0.3.0 recorded no identity.
    job.restart_with_disks(0)
    job.finish_and_check()


def test_returning_disk_stops_no_member_after_recover(job):
    job.kill_clients_and_servers()
    job.group.kill(0)
    job.group.write_keys(2)
    job.group.kill(2)
    job.restart_without_disks()
    job.group.accept_loss(0, 1)
    etcd_pids = [job.group.get_etcd_pid(index) for index in (1, 2)]
    job.restart_with_disks(0)
    assert [job.group.get_etcd_pid(index) for index in (1, 2)] == etcd_pids
    job.group.kill(0)
    job.group.write_keys(2)


def test_coordinator_with_more_commits_may_die_during_log_comparison(job):
    job.restart_from_stale_log()
    job.group.kill(0)
    job.mount_disk("coordinator", 0)
    job.group.start(0)
    wait_until(lambda: (job.group.data_directories[0] / "etcd" / "scratch").exists()
               or "restarting etcd" in job.group.processes[0].read_log(), "its inspection")
    job.group.processes[0].kill()
    job.group.start(0)
    job.group.wait_for_voters()
    job.finish_and_check()


@pytest.mark.parametrize("returning_indexes", [(0, 1), (0,)])
def test_repeated_command_does_not_discard_the_job_on_returning_disks(start_spotps, tmp_path,
                                                                      returning_indexes):
    job = TracedJob(start_spotps, tmp_path)
    job.group.kill(2)  # Its log has no job.
    job.start_worker()
    job.start_submitter()
    job.wait_for_acknowledgements()
    job.restart_without_disks()
    job.start_servers()
    job.start_worker()
    submitter = job.start_submitter()
    wait_until(lambda: find_recover_command(submitter.read_log()), "the submitter says why")
    job.kill_clients_and_servers()
    job.restart_with_disks(*returning_indexes)
    job.finish_and_check()


@pytest.mark.parametrize("repeats_command", [False, True])
def test_job_survives_three_disks_that_return_one_at_a_time(job, repeats_command):
    job_id = job.cluster.wait_for_status()["job_id"]
    job.group.kill(0, 1, 2)
    job.kill_clients_and_servers()
    acknowledged_attempts = job.list_acknowledged_attempts()
    for directory in job.group.data_directories:
        os.rename(directory, f"{directory}.old")
    job.group.start(0, 1, 2)
    job.start_servers()
    job.group.wait_for_voters()
    if repeats_command:
        job.start_worker()
        job.start_submitter()
        job.wait_for_acknowledgements()
    for index in range(3):
        job.group.kill(index)
        job.mount_disk("coordinator", index)
        job.group.start(index)
        if index == 0:
            job.group.wait_for_log_line(0, "If the others have started without their disks")
        else:
            job.group.wait_for_voters(tuple(range(index + 1)))
    assert job.cluster.wait_for_status()["job_id"] == job_id
    job.kill_clients_and_servers()
    job.finish_and_check(acknowledged_attempts)


@pytest.mark.parametrize("action", ["mount", "recover", "recover with TLS"])
def test_train_waits_beside_two_empty_disks(start_train, action):
    clock_count = 40
    arguments = [*make_job_arguments(clock_count, 100), *["--tls"] * action.endswith("TLS")]
    train = start_train(*arguments)
    train.wait_for_commits(4)
    pause_processes([entry["pid"] for entry in train.get_processes("worker")])
    directories = [Path(entry["data_directory"]) for entry in train.get_processes("etcd")]
    train.wait_until(lambda: all(list(directory.glob("member-*/voter"))
                                 for directory in directories), "three voters")
    # The third log then has every batch that a server's files name.
    train.wait_for_status(lambda status: status["worker_count"] == 0)
    train.send_signal(signal.SIGINT)
    train.wait_for_exit()
    for directory in directories[:2]:
        os.rename(directory, f"{directory}.old")
    train = start_train(*arguments)
    command = train.wait_until(lambda: find_recover_command(train.read_log()), "train says why")
    if action == "mount":
        train.send_signal(signal.SIGINT)
        train.wait_for_exit()
        for directory in directories[:2]:
            shutil.rmtree(directory)
            os.rename(f"{directory}.old", directory)
        train = start_train(*arguments)
    else:
        credentials = train.read_cluster().get("credentials")
        run_spotps(*(credentials if word == "OPERATOR_CREDENTIALS" else word for word in command))
    train.wait_for_success()
    check_job_result(train.output_directory, clock_count)
