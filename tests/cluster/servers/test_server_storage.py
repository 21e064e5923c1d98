"""A server's files and buffers leave room for its other work, and a fault in one costs only it."""

import contextlib
import os
import re
import resource
import shutil
import signal
import sys
import time
from pathlib import Path

import numpy
import pytest

import spotps
from harness import SPOTPS_BINARY, pause_processes, wait_until
from paced_job import find_server
from server_group import MEBIBYTE, ServerGroup

DISK_FAULTS = {"LD_PRELOAD": str(SPOTPS_BINARY.parent / "libdisk_faults.so")}
DIMENSION = 256  # A row has 1 KiB.
WORKER_SOURCE = f"""
import os, sys, time, numpy, spotps
key_count, gate_clock, gate_path = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
with spotps.Worker() as worker:
    for unit in worker.units():
        while unit.clock == gate_clock and not os.path.exists(gate_path):
            time.sleep(0.01)
        unit.update("rows", numpy.arange(key_count),
                    numpy.ones((key_count, {DIMENSION}), numpy.float32))
        unit.push()
"""


@pytest.fixture
def group(start_process, tmp_path):
    return ServerGroup(start_process, tmp_path)


def limit_disk(byte_count):
    return {**DISK_FAULTS, "JOB_DISK_BYTES": str(byte_count), "JOB_DISK_IS_DEVICE": "1"}


def count_file_bytes(group, label, pattern="*"):
    byte_count = 0
    for path in group.list_files(label, pattern):
        with contextlib.suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return byte_count


class GatedJob:
    """Each unit adds 1 to the same rows. The last unit waits for release_last_unit."""

    def __init__(self, group, key_count, clock_count, shard_count=12, submitter_environment=None):
        self.group, self.key_count, self.clock_count = group, key_count, clock_count
        group.submitter = group.start_command(
            "submit", "--model=custom", f"--table=rows:float32:{DIMENSION}:add", "--partitions=1",
            "--clocks", clock_count, "--shards", shard_count, "--servers", len(group.servers),
            "--output", group.output_directory, environment=submitter_environment)
        group.start_process([sys.executable, "-c", WORKER_SOURCE, str(key_count),
                             str(clock_count - 1), str(group.directory / "gate")],
                            {"SPOTPS_COORDINATORS": group.address})
        group.wait_for_status(lambda status: status["committed_unit_count"] == clock_count - 1,
                              "all units but the last")

    def release_last_unit(self):
        (self.group.directory / "gate").touch()

    def check_export(self):
        self.release_last_unit()
        self.group.wait_for_status(lambda status: status["phase"] == "exported", "the export")
        self.group.submitter.wait_for_success()
        directory = self.group.output_directory / "model"
        row_count = 0
        for part in spotps.load_model(directory).metadata["tables"][0]["parts"]:
            values = numpy.load(directory / part["file"])["values"]
            assert (values == self.clock_count).all()
            row_count += len(values)
        assert row_count == self.key_count


def test_large_push_is_written_and_replayed_within_the_memory_limit(group):
    group.start_servers("ab", limits=[f"--data={500 * MEBIBYTE}"])
    job = GatedJob(group, key_count=133_000, clock_count=2)
    for label in "ab":
        group.wait_for_server(label, row_count=job.key_count)
    group.kill_servers("ab")
    # The rows and the entry take about 270 MiB.
    group.start_servers("ab", limits=[f"--data={380 * MEBIBYTE}"])
    wait_until(lambda: group.check_servers_run() or all(
        len(group.list_files(label, "*.checkpoint")) == 12 for label in "ab"), "the replays")
    group.start_servers("ab", limits=[])
    job.check_export()


def test_replaced_server_frees_its_obsolete_files_for_new_replicas(group):
    group.start_servers("abc", environment=limit_disk(1 << 40))
    job = GatedJob(group, key_count=8000, clock_count=20)
    group.kill_servers("a")
    group.wait_for_server("a", replica_count=0)
    group.wait_for_redundancy()
    group.kill_servers("b")
    group.start_servers("a", environment=limit_disk(count_file_bytes(group, "a") + MEBIBYTE))
    group.wait_for_server("a", synced_replica_count=12)
    job.check_export()


def test_wal_is_freed_before_an_export_that_may_need_its_space(group, tmp_path):
    disk_bytes = 1 << 32
    group.start_servers("ab", environment=limit_disk(disk_bytes))
    job = GatedJob(group, key_count=33_000, clock_count=4, submitter_environment={
        **DISK_FAULTS, "DISK_FAULT_DIRECTORY": str(tmp_path)})
    pause_processes([group.submitter.pid])
    job.release_last_unit()
    group.wait_for_status(lambda status: status["phase"] == "sealed", "the seal")
    for label in "ab":
        segment_paths = group.list_files(label, "*.wal")
        assert len(segment_paths) >= 4
        # The rows take 33 MiB.
        with (segment_paths[0].parent / "filler").open("wb") as filler:
            filler.truncate(disk_bytes - count_file_bytes(group, label) - 50 * MEBIBYTE)
    group.wait_for_status(lambda status: all(server["free_disk_bytes"] <= 50 * MEBIBYTE
                                             for server in status["servers"]), "full disks")
    (tmp_path / "hang").touch()  # The submitter cannot publish the model, which ends the job.
    group.submitter.send_signal(signal.SIGCONT)
    # Unlike rglob, walk ignores a staging directory that is removed meanwhile.
    wait_until(lambda: sum(name.endswith(".npy") for _, _, names in os.walk(group.output_directory)
                           for name in names) == 12, "the parts")
    assert [group.list_files(label, "*.wal") for label in "ab"] == [[], []]
    (tmp_path / "hang").unlink()
    job.check_export()


def test_export_leaves_file_descriptors_for_the_servers_own_files(group):
    def count_open_parts(pid):
        part_count = 0
        for path in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                part_count += os.readlink(path).startswith(str(group.output_directory))
        return part_count

    group.start_servers("ab", limits=["--nofile=96"])
    job = GatedJob(group, key_count=150_000, clock_count=2, shard_count=96)
    job.release_last_unit()
    while group.submitter.is_running():
        group.check_servers_run()
        for server in group.servers.values():
            assert count_open_parts(server.pid) <= 16  # Half of what inbound connections leave.
    job.check_export()


def test_servers_outlast_a_lack_of_file_descriptors(group):
    group.start_servers("ab", options=["--checkpoint-interval-ms", 100])
    group.start_integer_job()
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    for server in group.servers.values():
        resource.prlimit(server.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    time.sleep(1)  # Spans ten measurements of the disk.
    group.check_servers_run()
    for server in group.servers.values():
        resource.prlimit(server.pid, resource.RLIMIT_NOFILE, limits)
    group.check_job_finishes()


def test_damaged_checkpoints_of_different_shards_cost_only_those_replicas(group):
    group.start_servers("ab", options=["--checkpoint-interval-ms", 200])
    group.start_integer_job()
    wait_until(lambda: all(group.list_files(label, f"shard-000{shard}-*.checkpoint")
                           for shard, label in enumerate("ab")), "the checkpoints")
    group.wait_for_commits(4)
    group.kill_servers("ab")
    for shard, label in enumerate("ab"):
        for path in group.list_files(label, f"shard-000{shard}-*.checkpoint"):
            with path.open("r+b") as checkpoint:
                checkpoint.seek(4096 + 48)
                checkpoint.write(b"damaged!")
    group.start_servers("ab")
    group.wait_for_commits(4)
    group.wait_for_redundancy()
    for shard, label in enumerate("ab"):
        assert re.search(rf"/shard-000{shard}-\d+\.checkpoint is corrupt at byte 4096: .* fails "
                         f"its checksum; shard {shard} must be", group.servers[label].read_log())
    group.check_job_finishes()


def invert_checkpoint_byte(group, label, pattern):
    for path in group.list_files(label, pattern):
        with path.open("r+b") as checkpoint:
            value = os.pread(checkpoint.fileno(), 1, 4096 + 48)[0]
            os.pwrite(checkpoint.fileno(), bytes([value ^ 255]), 4096 + 48)


@pytest.mark.parametrize("labels", ["a", "ab"])
def test_damaged_wal_records_are_replaced_by_the_partners(group, labels):
    """If both servers have one, each needs the other's record, and its own later ones."""
    group.start_servers("ab")
    group.start_integer_job()
    group.wait_for_commits(12)
    group.kill_servers("ab")
    for label, offset in zip(labels, [0, -1]):
        path = group.list_files(label, "*.wal")[0]
        contents = bytearray(path.read_bytes())
        # A marker's payload_bytes is 0, and the last record with entries may be torn.
        record_offsets = [start for start in range(0, len(contents), 4096)
                          if contents.startswith(b"SSPR", start) and contents[start + 9]][:-1]
        contents[record_offsets[offset] + 70] ^= 255
        path.write_bytes(contents)
    group.start_servers("ab")
    group.wait_for_redundancy()
    group.check_job_finishes()
    for label in labels:
        assert re.search(r"\.wal is corrupt at byte \d+", group.servers[label].read_log())


def test_full_disk_keeps_an_unreadable_checkpoint_whose_partner_is_lost(group):
    pattern = "shard-0000-*.checkpoint"
    group.start_servers("ab", options=["--checkpoint-interval-ms", 200])
    group.start_integer_job()
    wait_until(lambda: group.list_files("a", pattern), "the checkpoint")
    group.wait_for_commits(4)
    group.kill_servers("ab")
    shutil.rmtree(group.directory / "b")
    invert_checkpoint_byte(group, "a", pattern)
    group.start_servers("a", environment=limit_disk(count_file_bytes(group, "a") // 2))
    group.wait_for_server("a", exhausted_resource="disk space")
    time.sleep(1)  # Spans ten maintenance rounds, each of which could delete files.
    group.kill_servers("a")
    assert group.list_files("a", pattern)
    invert_checkpoint_byte(group, "a", pattern)
    group.start_servers("ab", environment=None)
    group.check_job_finishes()


def test_failed_read_of_the_last_copy_of_a_checkpoint_is_repeated(group):
    group.start_servers("ab", options=["--checkpoint-interval-ms", 200])
    group.start_integer_job()
    wait_until(lambda: group.list_files("a", "shard-*.checkpoint"), "a checkpoint")
    group.wait_for_commits(4)
    group.kill_servers("ab")
    shutil.rmtree(group.directory / "b")
    group.start_servers("a", environment={**DISK_FAULTS, "DISK_FAILS_ONE_READ": "1"})
    group.start_servers("b", environment=None)
    group.check_job_finishes()


def test_full_disk_frees_damaged_checkpoints_once_their_rows_are_copied(group):
    group.start_servers("ab", options=["--checkpoint-interval-ms", 200],
                        environment=limit_disk(1 << 40))
    job = GatedJob(group, key_count=8000, clock_count=2)
    wait_until(lambda: all(group.list_files("a", f"shard-{shard:04}-*.checkpoint")
                           for shard in range(12)), "the checkpoints")
    group.kill_servers("a")
    invert_checkpoint_byte(group, "a", "*.checkpoint")
    for path in group.list_files("a", "*.checkpoint"):
        os.truncate(path, 16 * MEBIBYTE)  # These files are most of the disk.
    group.start_servers("a", environment=limit_disk(count_file_bytes(group, "a")))
    group.wait_for_server("a", synced_replica_count=12, copied_shard_count=12)
    job.check_export()


def test_server_gets_no_replica_that_it_could_not_rewrite(group):
    group.start_servers("ab")
    job = GatedJob(group, key_count=120_000, clock_count=2)
    group.wait_for_status(lambda status: all(server["table_bytes"] > 100 * MEBIBYTE
                                             for server in status["servers"]), "the rows")
    # A replica takes 10 MiB, and the WAL half of the disk.
    group.start_servers("c", environment=limit_disk(32 * MEBIBYTE))
    group.start_servers("d")
    group.wait_for_status(lambda status: find_server(status, "d").get("synced_replica_count"),
                          "a move")
    server = find_server(group.wait_for_redundancy(), "c")
    assert (server["replica_count"], server["copied_shard_count"]) == (0, 0)
    job.release_last_unit()
    job.check_export()
