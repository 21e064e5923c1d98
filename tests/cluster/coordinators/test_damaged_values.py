"""One coordinator's damaged disk loses no acknowledged commit, and needs no operator."""

import os
import random
import re
import signal

import pytest

from check_integer_sums import read_commits
from coordinator_faults import find_database, flip_bit, flush_database, read_values
from coordinator_group import SEED_KEY, VOTER_KEY_PREFIX
from harness import pause_processes, read_trace_events, wait_until
from integer_job import check_job_result, make_job_arguments
from standing_cluster import StandingCluster

CLOCK_COUNT = 1000
FULL_SPEED = 1000
SLOW_SPEED = 0.1
HISTORY_PREFIX = "spotps/history/"
CHECKSUMMED_PREFIXES = ["spotps/tail", "spotps/base", "spotps/log/", HISTORY_PREFIX, SEED_KEY]
VOTER_FILE = "voter"
VARINT = rb"[\x80-\xff]*[\x00-\x7f]"


class TruncatedJob:
    """A slow integer job whose log has a history page."""

    def __init__(self, start_spotps, directory):
        self._directory = directory
        self.cluster = StandingCluster(start_spotps, directory, ["--checkpoint-interval-ms", 500])
        self.group = self.cluster.coordinators
        start_spotps("worker", *self.cluster.connection_arguments, "--name", "worker", "--threads",
                     2, environment={"SPOTPS_TRACE_DIRECTORY": str(directory),
                                     "SPOTPS_SPEED_DIRECTORY": str(directory)})
        self._submitter = self.cluster.start_command(
            "submit", *make_job_arguments(CLOCK_COUNT, 20), "--output", directory / "out")
        wait_until(lambda: all(read_values(self.group, index, HISTORY_PREFIX)
                               for index in range(3)), "a history page")
        self._set_speed(SLOW_SPEED)

    def _set_speed(self, speed):
        (self._directory / "speed").write_text(f"{speed}\n")
        (self._directory / "speed").rename(self._directory / "worker")

    def _list_acknowledged_attempts(self):
        return read_trace_events(self._directory, "committed").keys()

    def wait_for_acknowledgements(self):
        count = len(self._list_acknowledged_attempts()) + 3
        wait_until(lambda: len(self._list_acknowledged_attempts()) >= count, "acknowledgements")

    def finish_and_check(self):
        self._set_speed(FULL_SPEED)
        self._submitter.wait_for_success()
        output_directory = self._directory / "out"
        check_job_result(output_directory, CLOCK_COUNT)
        committed_attempts = set(read_commits(output_directory)[:, 2].tolist())
        assert self._list_acknowledged_attempts() <= committed_attempts
        assert all(process.is_running() for process in self.group.processes + self.cluster.servers)


def flip_stored_values(database_path, prefix, generator):
    """Flips one bit in each stored version of each key below prefix. Returns the damaged values."""
    contents = bytearray(database_path.read_bytes())
    # etcd's record has the key, two revisions, the version, and the value after its length.
    pattern = rb"\x0a.%b[ -~]*\x10%b\x18%b\x20%b\x2a(%b)" % (re.escape(prefix.encode()),
                                                             *[VARINT] * 4)
    position, mask = generator.random(), 1 << generator.randrange(8)
    damaged_values = set()
    with database_path.open("r+b") as database:
        for match in list(re.finditer(pattern, contents, re.DOTALL)):
            size = sum((byte & 0x7f) << 7 * index for index, byte in enumerate(match[1]))
            if match.end() + size > len(contents):
                continue  # A free page has a part of an earlier record.
            offset = match.end() + int(position * size)
            contents[offset] ^= mask
            os.pwrite(database.fileno(), contents[offset:offset + 1], offset)
            damaged_values.add(bytes(contents[match.end():match.end() + size]))
    assert damaged_values
    return damaged_values


def damage_disk(group, index, kind, generator):
    """kind is VOTER_FILE or a prefix of keys. Returns the damaged values that have a checksum."""
    if kind == VOTER_FILE:
        path = max(group.data_directories[index].glob(f"etcd/member-*/{VOTER_FILE}"))
        assert flip_bit(path, path.read_bytes(), generator.randrange(path.stat().st_size))
        return set()
    damaged_values = flip_stored_values(find_database(group, index), kind, generator)
    return damaged_values if kind in CHECKSUMMED_PREFIXES else set()


@pytest.mark.parametrize("restarts_all", [False, True])
@pytest.mark.parametrize("role", ["leader", "follower", "lagging"])
def test_flipped_bit_in_each_kind_of_value_loses_nothing(start_spotps, tmp_path, role,
                                                         restarts_all):
    generator = random.Random(f"{os.environ.get('SPOTPS_STRESS_SEED', 1)} {role} {restarts_all}")
    job = TruncatedJob(start_spotps, tmp_path)
    group = job.group
    for kind in [*CHECKSUMMED_PREFIXES, VOTER_KEY_PREFIX, VOTER_FILE]:
        group.wait_for_voter_files()
        index = (group.find_etcd_leader() + (0 if role == "leader" else 1)) % 3
        flush_database(group, index)
        restarted_indexes = [(index + generator.randrange(3)) % 3]
        if role == "lagging":
            group.kill(index)
            job.wait_for_acknowledgements()
            restarted_indexes = [index]
        else:
            pause_processes([group.get_etcd_pid(index), group.processes[index].pid])
        damaged_values = damage_disk(group, index, kind, generator)
        if restarts_all:
            restarted_indexes = [0, 1, 2]
        if index not in restarted_indexes:
            group.signal_machine(index, signal.SIGCONT)
        group.kill(*(other for other in restarted_indexes if group.processes[other].is_running()))
        group.start(*restarted_indexes)

        def is_repaired():
            copies = [read_values(group, other, kind) for other in range(3)]
            return all(values and damaged_values.isdisjoint(values) for values in copies)
        if damaged_values:
            wait_until(is_repaired, f"no member serves a damaged {kind}")
        job.wait_for_acknowledgements()
    job.finish_and_check()


def test_damaged_history_page_is_read_from_another_member(start_spotps, tmp_path):
    job = TruncatedJob(start_spotps, tmp_path)
    group = job.group
    member_ids = group.wait_for_voters()
    index = group.find_etcd_leader()
    page = read_values(group, index, HISTORY_PREFIX)[0]

    def damage_page():
        flip_bit(find_database(group, index), page, len(page) // 2)
        return read_values(group, index, HISTORY_PREFIX)[0] != page
    wait_until(damage_page, "the leader serves a damaged page")
    job.finish_and_check()
    # The active coordinator reads from etcd's leader, unless a slow reply has made it leave.
    if any("no valid history page" in process.read_log() for process in group.processes):
        wait_until(lambda: group.wait_for_voters()[index] != member_ids[index], "a replacement")
        assert "is corrupt" in group.processes[index].read_log()
