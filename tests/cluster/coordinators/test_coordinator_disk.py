"""One coordinator's disk, a real file system, becomes full."""

import subprocess

import pytest

from harness import make_command, wait_until
from standing_cluster import StandingCluster

# Runs a command with a tmpfs, which only it sees, on the directory in the first argument.
MOUNT_COMMAND = ["unshare", "--map-root-user", "--mount", "sh", "-c",
                 'mount -t tmpfs -o size=400m tmpfs "$0" && exec "$@"']


def test_jobs_go_on_and_status_names_the_resource(start_process, tmp_path):
    directory = tmp_path / "coordinator-0"
    directory.mkdir()
    if subprocess.run([*MOUNT_COMMAND, directory, "true"]).returncode != 0:
        pytest.skip("requires user and mount namespaces")

    def start_node(*arguments):
        prefix = [*MOUNT_COMMAND, directory] if directory in arguments else []
        return start_process([*prefix, *make_command(arguments)])

    cluster = StandingCluster(start_node, tmp_path)
    cluster.coordinators.processes[0].kill()
    wait_until(lambda: cluster.find_active_index() != 0, "another coordinator is active")
    cluster.coordinators.start(0)
    cluster.coordinators.wait_for_voters()
    coordinator = cluster.coordinators.processes[0]
    with pytest.raises(OSError, match="No space left"), \
            open(f"/proc/{coordinator.pid}/root{directory}/filler", "wb", buffering=0) as file:
        for _ in range(500):
            file.write(bytes(1 << 20))

    def grow_database():
        cluster.coordinators.run_etcdctl(1, "put", "test/key", "x" * 100_000, timeout_seconds=1)
        return f"{directory} is out of disk space" in coordinator.read_log()

    wait_until(grow_database, "the coordinator names the resource")
    for output_name in ["first", "second"]:
        cluster.run_integer_job(output_name)
    assert f"{directory} is out of disk space" in cluster.run_command("status").stdout
    coordinator.kill()
    cluster.coordinators.start(0)
    cluster.wait_for_status(lambda status: not status["coordinator_disk_errors"])
