"""A job keeps every acknowledged commit through a seeded sequence of coordinator faults.

SPOTPS_STRESS_SEED selects the sequence, and SPOTPS_STRESS_ROUNDS how often each fault occurs.
"""

import contextlib
import os
import random
import shutil

from check_integer_sums import read_commits
from coordinator_faults import (LISTEN_PORT_OFFSET, DelayingProxy, find_database, flip_bit,
                                read_values)
from coordinator_group import CoordinatorGroup, offset_address
from harness import allocate_loopback_host, read_trace_events, wait_until
from integer_job import check_job_result, make_job_arguments

CLOCK_COUNT = 1000
FULL_SPEED = 1000


class FaultInjector:
    """Each fault takes the index of one coordinator, and leaves all three started."""

    def __init__(self, start_spotps, directory):
        self.group = CoordinatorGroup(start_spotps, directory)
        self.proxy = DelayingProxy(self.group.addresses)
        self._start_spotps = start_spotps
        self._directory = directory

    def start_coordinators(self, indexes=(0, 1, 2)):
        for index in indexes:
            self.group.start(index, listen_address=offset_address(self.group.addresses[index],
                                                                  LISTEN_PORT_OFFSET))

    def restart_one(self, index):
        self.group.kill(index)
        self.start_coordinators([index])

    def restart_all(self, index):
        self.group.kill(0, 1, 2)
        self.start_coordinators()

    def empty_disk(self, index):
        self.group.kill(0, 1, 2)
        self.group.erase_disk(index)
        self.start_coordinators()

    def roll_back_disk(self, index):
        self.group.save_disk(index)
        self.group.write_keys(index)
        self.group.kill(0, 1, 2)
        self.group.restore_disk(index)
        self.start_coordinators()

    def damage_disk(self, index):
        value, = wait_until(lambda: read_values(self.group, index, "spotps/base"))
        self.group.kill(0, 1, 2)
        flip_bit(find_database(self.group, index), value, len(value) // 2)
        self.start_coordinators()

    def delay_import(self, index):
        self.group.kill(0, 1, 2)
        self.proxy.marker = b"spotps/base"  # A standby's last reads name only the tail.
        self.start_coordinators()
        wait_until(lambda: self.proxy.held_requests, "the import is held")

    def reuse_address(self, index):
        self.group.kill(0, 1, 2)
        other = CoordinatorGroup(self._start_spotps, self._directory / "other")
        other.addresses[0] = self.group.addresses[index]
        other.address_list = ",".join(other.addresses)
        other.start(0, listen_address=offset_address(other.addresses[0], LISTEN_PORT_OFFSET))
        other.start(1, 2)
        other.wait_for_voters()
        peer_indexes = [(index + 1) % 3, (index + 2) % 3]
        self.start_coordinators(peer_indexes)
        for peer_index in peer_indexes:
            self.group.wait_for_log_line(peer_index, "the etcd member")
        other.kill(0, 1, 2)
        shutil.rmtree(self._directory / "other")
        self.start_coordinators([index])


def test_acknowledged_commits_survive_mixed_faults(start_spotps, tmp_path):
    generator = random.Random(int(os.environ.get("SPOTPS_STRESS_SEED", 1)))
    injector = FaultInjector(start_spotps, tmp_path)
    connection = ["--coordinators", injector.group.address_list]
    trace_directory, speed_directory = tmp_path / "traces", tmp_path / "speeds"
    trace_directory.mkdir()
    speed_directory.mkdir()

    def wait_for_acknowledgements():
        injector.group.wait_for_voters()
        count = len(read_trace_events(trace_directory, "committed")) + 8
        wait_until(lambda: len(read_trace_events(trace_directory, "committed")) >= count,
                   "further acknowledgements")

    with contextlib.closing(injector.proxy):
        injector.start_coordinators()
        servers = [start_spotps("server", *connection, "--listen",
                                f"{allocate_loopback_host()}:7001", "--machine", index,
                                "--data-directory", tmp_path / f"server-{index}")
                   for index in range(2)]
        worker = start_spotps("worker", *connection, "--name", "worker-0", "--threads", 2,
                              environment={"SPOTPS_TRACE_DIRECTORY": str(trace_directory),
                                           "SPOTPS_SPEED_DIRECTORY": str(speed_directory)})
        submitter = start_spotps("submit", *connection, *make_job_arguments(CLOCK_COUNT, 200),
                                 "--servers", 2, "--output", tmp_path / "out")
        faults = [injector.restart_one, injector.restart_all, injector.empty_disk,
                  injector.roll_back_disk, injector.damage_disk, injector.delay_import,
                  injector.reuse_address] * int(os.environ.get("SPOTPS_STRESS_ROUNDS", 1))
        generator.shuffle(faults)
        wait_for_acknowledgements()
        for inject_fault in faults:
            index = generator.randrange(3)
            print(f"{inject_fault.__name__}({index})")
            inject_fault(index)
            wait_for_acknowledgements()
            if injector.proxy.held_requests:
                injector.proxy.deliver_requests()
                wait_for_acknowledgements()
        (speed_directory / "new").write_text(f"{FULL_SPEED}\n")
        os.replace(speed_directory / "new", speed_directory / "worker-0")
        submitter.wait_for_success()
        worker.wait_for_success()
        assert all(server.is_running() for server in servers)
    check_job_result(tmp_path / "out", CLOCK_COUNT)
    winner_ids = set(read_commits(tmp_path / "out")[:, 2].tolist())
    assert read_trace_events(trace_directory, "committed").keys() <= winner_ids
    assert not read_trace_events(trace_directory, "rejected").keys() & winner_ids
