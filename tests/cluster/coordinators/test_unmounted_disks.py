"""Two machines start without their disks, which return later with the only copies of commits."""

import os
import shutil
import time

import pytest

from check_integer_sums import read_commits
from harness import get_status, pause_processes, read_trace_events, wait_until
from integer_job import check_job_result, make_job_arguments
from standing_cluster import StandingCluster

CLOCK_COUNT = 300
FULL_SPEED = 1000
PAUSED_STATUS = 4
QUARTER_SPEED = 0.25
RECOVERY_TIMEOUT_SECONDS = 25
REPLICAS_PER_SERVER = 16
SHARD_COUNT = 24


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
        self.group.wait_for_voters()

    def get_status_field(self, name):
        """Returns None if no coordinator answers."""
        return (get_status(self.group.address_list, "--timeout-seconds", 2) or {}).get(name)

    def list_checkpoints(self, server_index):
        return set(self._directory.glob(f"server-{server_index}/job-*/*.checkpoint"))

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

    def drain_server(self, index):
        """Returns whether the server may be removed. Its replicas have moved in either case."""
        result = self.cluster.run_command("drain-server", f"server-{index}", check=False)
        assert result.returncode == 0 or "until the job commits" in result.stderr, result.stderr
        assert self.get_server_status(index)["replica_count"] == 0
        return result.returncode == 0

    def get_server_status(self, index):
        return next(server for server in self.cluster.wait_for_status()["servers"]
                    if server["name"] == f"server-{index}")

    def finish(self):
        (self._directory / "worker-0").write_text(f"{FULL_SPEED}\n")
        self.start_servers()
        self.start_worker()
        self.start_submitter().wait_for_success()
        check_job_result(self._directory / "out", CLOCK_COUNT)

    def finish_and_check(self):
        acknowledged_attempts = self.list_acknowledged_attempts()
        self.finish()
        assert acknowledged_attempts <= set(read_commits(self._directory / "out")[:, 2].tolist())
        assert all(process.is_running() for process in self.group.processes)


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
    assert [server.wait_for_exit() for server in job.cluster.servers] == [1, 1, 1]
    submitter = job.start_submitter()
    assert submitter.wait_for_exit() == PAUSED_STATUS
    for indexes in restarts:
        job.restart_with_disks(*indexes)
    job.finish_and_check()
    assert "may lack committed work" in submitter.read_log()
    assert "is kept" not in submitter.read_log()


def test_servers_may_have_been_on_the_unmounted_disks_too(job):
    job.restart_from_stale_log()
    job.unmount_disks("server")
    job.start_servers((0, 1))
    wait_until(lambda: len(job.cluster.list_job_directories((0, 1))) == 2, "both servers join")
    job.cluster.wait_for_status(lambda status: status["under_replicated_shard_count"] > 0)
    job.kill_clients_and_servers()
    for index in (0, 1):
        job.mount_disk("server", index)
    job.restart_with_disks(0, 1)
    job.finish_and_check()


@pytest.mark.parametrize("restarts", [[(0, 1)], [(1,), (0,)]], ids=["together", "one at a time"])
def test_returning_disks_are_retained_and_do_not_undo_a_cancellation(job, restarts):
    job.restart_from_stale_log()
    job.cluster.wait_for_status()
    job.cluster.run_command("cancel")
    job.group.write_keys(2)  # The disk that stays then has the cancellation.
    for indexes in restarts:
        job.restart_with_disks(*indexes)
    assert job.cluster.wait_for_status()["phase"] == "cancelled"
    for directory in job.group.data_directories[:2]:
        wait_until(lambda: len(list(directory.glob("etcd/member-*"))) == 1)
        assert len(list(directory.glob("etcd/retained-member-*"))) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the units run again")
def test_commits_survive_a_start_without_any_disk_that_has_seen_them(job, tmp_path):
    job.kill_clients_and_servers()
    for index in range(3):
        shutil.copytree(tmp_path / f"server-{index}", tmp_path / f"server-{index}.old")
    job.group.write_keys(2)  # That log is then as new as the copies.
    job.group.kill(2)
    job.start_servers()
    job.start_worker()
    job.restart_from_stale_log()
    for index in range(3):
        job.mount_disk("server", index)
    job.start_servers()
    job.start_worker()
    job.wait_for_acknowledgements()
    job.kill_clients_and_servers()
    job.group.write_keys(2)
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


def test_checkpoints_in_a_withdrawn_branch_stay_valid(job):
    job.kill_clients_and_servers()
    job.group.write_keys(2)
    job.group.kill(2)
    job.cluster.servers.append(None)
    job.cluster.start_server(3)  # Only the two other logs have its registration.
    wait_until(lambda: job.cluster.list_job_directories([3]), "server 3 joins")
    job.restart_without_disks()
    earlier_checkpoints = job.list_checkpoints(2)
    job.start_servers((2,))
    wait_until(lambda: len(job.list_checkpoints(2) - earlier_checkpoints) >= REPLICAS_PER_SERVER,
               "a checkpoint of each replica")
    job.kill_clients_and_servers()
    job.restart_with_disks(0, 1)
    assert len(job.cluster.wait_for_status()["servers"]) == 4
    job.finish_and_check()
    assert all(server.is_running() for server in job.cluster.servers[:3])


def test_stale_server_that_syncs_every_shard_does_not_make_the_branch_final(job):
    def has_every_shard(status):
        return any(server["name"] == "server-2" and server["state"] == "live"
                   and server["synced_replica_count"] == SHARD_COUNT
                   for server in status["servers"])

    job.cluster.servers[1].kill()
    job.cluster.wait_for_status(has_every_shard)
    job.kill_clients_and_servers()
    job.group.write_keys(2)
    job.group.kill(2)
    job.start_servers((0, 1))
    job.start_worker()
    job.wait_for_acknowledgements()
    job.restart_without_disks()
    earlier_checkpoints = job.list_checkpoints(2)
    job.start_servers((2,))
    wait_until(lambda: job.list_checkpoints(2) - earlier_checkpoints, "a checkpoint")
    job.cluster.wait_for_status(has_every_shard)
    job.kill_clients_and_servers()
    job.restart_with_disks(0, 1)
    job.finish_and_check()


def test_later_checkpoints_contradict_a_branch_that_lacks_their_server(job, tmp_path):
    job.kill_clients_and_servers()
    job.group.write_keys(2)
    job.group.kill(2)
    job.restart_servers_and_sync((0, 1, 2))
    job.add_servers((3,))
    wait_until(lambda: job.list_checkpoints(3), "a replica on server 3")
    job.restart_without_disks()
    later_checkpoints = job.list_checkpoints(3)
    assert later_checkpoints and not list(tmp_path.glob("server-3/job-*/*.wal"))
    job.start_servers((3,))
    wait_until(lambda: job.get_status_field("phase") == "paused", "a pause",
               RECOVERY_TIMEOUT_SECONDS)
    assert job.cluster.servers[3].wait_for_exit() == 1
    assert job.list_checkpoints(3) == later_checkpoints
    job.restart_with_disks(0, 1)
    job.start_servers((3,))
    job.finish_and_check()


def test_job_resumes_without_an_exited_server_that_has_no_replica(job):
    job.kill_clients_and_servers()
    job.restart_servers_and_sync((0, 1, 2))
    job.cluster.wait_for_status(lambda status: all(
        server["synced_replica_count"] == REPLICAS_PER_SERVER for server in status["servers"]))
    job.group.write_keys(2)  # That log then has every commit.
    job.group.kill(2)
    job.add_servers((3,))
    wait_until(lambda: job.list_checkpoints(3), "a replica on server 3")
    job.restart_without_disks()
    job.restart_servers_and_sync((0, 1, 2))
    job.start_servers((3,))
    job.cluster.servers[3].wait_for_exit()
    job.cluster.wait_for_status(lambda status: status["phase"] == "paused"
                                and status["under_replicated_shard_count"] == 0)
    submitter = job.start_submitter()  # Server 3 may as well have later commits.
    assert submitter.wait_for_exit() == PAUSED_STATUS
    assert "resuming discards their later commits" in submitter.read_log()
    acknowledged_count = len(job.list_acknowledged_attempts())
    submitter = job.start_submitter()
    job.start_worker()
    wait_until(lambda: not submitter.is_running()
               or len(job.list_acknowledged_attempts()) > acknowledged_count, "an exit or a commit")
    assert submitter.is_running(), submitter.read_log()


def test_branch_that_moves_every_replica_keeps_the_files_of_the_returning_log(job, tmp_path):
    def list_stored_replicas():
        return {(index, path.name.split("-")[1])
                for index in range(3) for path in job.list_checkpoints(index)}

    job.kill_clients_and_servers()
    job.group.write_keys(2)
    job.group.kill(2)
    job.restart_without_disks()
    wal_paths = set(tmp_path.glob("server-?/job-*/*.wal"))
    job.restart_servers_and_sync((0, 1, 2))
    stored_replicas = list_stored_replicas()
    job.add_servers((3, 4))
    wait_until(lambda: job.list_checkpoints(3) and job.list_checkpoints(4), "moved replicas")
    for index in range(3):
        job.drain_server(index)
    job.restart_servers_and_sync((3, 4))
    assert stored_replicas <= list_stored_replicas()
    assert wal_paths and all(path.exists() for path in wal_paths)

    job.start_worker()  # The first commit makes the branch final.
    wait_until(lambda: not any(path.exists() for path in wal_paths)
               and not list_stored_replicas(), "their removal")


def test_drain_in_a_provisional_branch_completes_with_the_first_commit(job):
    job.kill_clients_and_servers()
    job.group.write_keys(2)
    job.group.kill(2)
    job.restart_without_disks()
    job.restart_servers_and_sync((0, 1, 2))
    assert not job.drain_server(0)
    assert job.get_server_status(0)["state"] == "draining"
    job.start_worker()
    job.cluster.wait_for_status(lambda status: status["worker_count"] == 1)
    assert job.drain_server(0)
    assert job.get_server_status(0)["state"] == "drained"


def test_job_continues_when_disks_return_after_drains(job, tmp_path):
    job.kill_clients_and_servers()
    job.group.write_keys(2)
    job.group.kill(2)
    log_index = job.cluster.wait_for_status()["log_index"]
    job.start_servers((0,))  # Its registration lengthens the log of the other two coordinators.
    job.cluster.wait_for_status(lambda status: status["log_index"] > log_index)
    job.restart_without_disks()
    job.start_servers((1, 2))
    job.add_servers((3, 4))
    wait_until(lambda: job.list_checkpoints(3) and job.list_checkpoints(4), "moved replicas")
    required_indexes = [0]
    for index in (1, 2):
        if not job.drain_server(index):
            required_indexes.append(index)
        job.cluster.servers[index].kill()
    job.restart_with_disks(0, 1)
    for index in (3, 4):
        job.cluster.servers[index].kill()
    job.start_servers((3, 4))
    shutil.rmtree(tmp_path / "server-0")  # The synced branch stays, and lacks its registration.
    job.start_servers(required_indexes)
    acknowledged_count = len(job.list_acknowledged_attempts())
    job.start_worker()
    wait_until(lambda: len(job.list_acknowledged_attempts()) > acknowledged_count + 12,
               "commits without the drained servers", RECOVERY_TIMEOUT_SECONDS)


def test_recover_succeeds_although_it_withdraws_a_branch(job):
    job.restart_from_stale_log()
    job.group.write_keys(2)
    job.group.kill(0, 1)
    job.mount_disk("coordinator", 0)
    job.group.start(0)
    job.group.wait_for_log_line(0, "all coordinators are required")
    command = job.cluster.start_command("recover", "--lost", job.group.addresses[1])
    job.group.wait_for_log_line(2, "has returned")
    job.group.kill(2)
    time.sleep(1)  # Prolongs the restart beyond the command's poll interval.
    job.group.start(2)
    command.wait_for_success()


def test_returning_disk_of_an_earlier_release_is_compared(job, tmp_path):
    job.restart_from_stale_log()
    voter_path, = tmp_path.glob("coordinator-0.old/etcd/member-*/voter")
    voter_path.write_bytes(b"")  # Releases up to 0.3.0 recorded no identity.
    job.restart_with_disks(0)
    job.finish_and_check()


def test_job_needs_no_server_that_a_provisional_branch_has_drained(job, tmp_path):
    job.kill_clients_and_servers()
    job.restart_servers_and_sync((0, 1, 2))
    job.cluster.wait_for_status(lambda status: all(
        server["synced_replica_count"] == REPLICAS_PER_SERVER for server in status["servers"]))
    job.group.write_keys(2)  # That log then has every commit.
    job.group.kill(2)
    job.add_servers((3,))
    wait_until(lambda: job.list_checkpoints(3), "a replica on server 3")
    job.restart_without_disks()
    job.restart_servers_and_sync((0, 1, 2))
    job.add_servers((4, 5))
    wait_until(lambda: job.list_checkpoints(4) and job.list_checkpoints(5), "moved replicas")
    for index in (0, 1):
        if job.cluster.run_command("drain-server", f"server-{index}", check=False).returncode == 0:
            job.cluster.servers[index].kill()
            shutil.rmtree(tmp_path / f"server-{index}")
    job.start_servers((3,))
    job.cluster.wait_for_status(lambda status: status["phase"] == "paused")
    job.group.write_keys(2)
    job.kill_clients_and_servers()
    job.restart_with_disks(0, 1)
    job.start_servers(range(6))
    acknowledged_count = len(job.list_acknowledged_attempts())
    job.start_worker()
    wait_until(lambda: len(job.list_acknowledged_attempts()) > acknowledged_count,
               "a new commit", RECOVERY_TIMEOUT_SECONDS)


def test_returning_log_that_is_not_longer_stops_no_member(job):
    job.kill_clients_and_servers()
    job.group.kill(0)
    job.group.write_keys(2)
    job.group.kill(2)
    job.restart_without_disks()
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
    wait_until(lambda: any("stopping this member" in process.read_log()
                           for process in job.group.processes[1:]), "a stopped member")
    job.group.processes[0].kill()
    job.group.start(0)
    job.group.wait_for_voters()
    job.finish_and_check()


def test_repeated_command_does_not_discard_the_job_on_returning_disks(start_spotps, tmp_path):
    job = TracedJob(start_spotps, tmp_path)
    job.group.kill(2)
    job.start_worker()
    job.start_submitter()
    job.wait_for_acknowledgements()
    job.restart_without_disks()
    job.start_servers()
    submitter = job.start_submitter()
    wait_until(lambda: not submitter.is_running() or job.get_status_field("phase") == "running",
               "a new job or a refusal")
    job.restart_with_disks(0, 1)
    acknowledged_count = len(job.list_acknowledged_attempts())
    wait_until(lambda: (job.get_status_field("committed_unit_count") or 0) >= acknowledged_count,
               f"{acknowledged_count} acknowledged commits", RECOVERY_TIMEOUT_SECONDS)


@pytest.mark.parametrize("action", ["mount", "cancel and mount", "resume"])
def test_new_job_pauses_while_servers_have_a_job_that_the_log_lacks(start_spotps, tmp_path, action):
    job = TracedJob(start_spotps, tmp_path)
    job.group.kill(2)
    job.start_worker()
    job.start_submitter()
    job.wait_for_acknowledgements()
    job.restart_without_disks()
    job.start_servers()
    job.start_worker()
    submitter = job.start_submitter()
    assert submitter.wait_for_exit() == PAUSED_STATUS
    assert "which the log lacks" in submitter.read_log()
    assert job.cluster.wait_for_status()["committed_unit_count"] == 0
    if action == "cancel and mount":
        job.cluster.run_command("cancel")
    job.kill_clients_and_servers()
    if action == "resume":
        job.finish()
    else:
        job.restart_with_disks(0)
        job.finish_and_check()
