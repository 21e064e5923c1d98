"""Three `spotps coordinator` processes on one loopback address, and etcdctl for their members."""

import base64
import json
import os
import re
import shutil
import signal
import subprocess

from harness import allocate_loopback_host, is_running, pause_processes, run_spotps, wait_until

ETCD_CLIENT_PORT_OFFSET = 13
ETCD_PEER_PORT_OFFSET = 26
MEMBERSHIP_PORT_OFFSET = 39
SEED_KEY = "_etcd/v1/seed"
VOTER_KEY_PREFIX = "_etcd/v1/voter/"


def offset_address(address, port_offset):
    host, port = address.rsplit(":", 1)
    return f"{host}:{int(port) + port_offset}"


def run_etcdctl(endpoint, *arguments, timeout_seconds=5, parse_reply=json.loads, input_text=None):
    """Returns the parsed reply, or None if the command fails."""
    result = subprocess.run(
        ["etcdctl", f"--endpoints={endpoint}", f"--command-timeout={timeout_seconds}s",
         f"--dial-timeout={timeout_seconds}s", "--write-out=json", *map(str, arguments)],
        input=input_text, capture_output=True, text=True, env={**os.environ, "ETCDCTL_API": "3"})
    return parse_reply(result.stdout) if result.returncode == 0 else None


def find_recover_command(text):
    """Returns the arguments of the command that text names to accept a loss, or None."""
    match = re.search(r"accept the loss with `spotps (recover [^`]*)`", text)
    return match and match[1].split()


class CoordinatorGroup:
    def __init__(self, start_spotps, directory):
        host = allocate_loopback_host()
        self.addresses = [f"{host}:{port}" for port in (7001, 7002, 7003)]
        self.address_list = ",".join(self.addresses)
        self.data_directories = [directory / f"coordinator-{index}" for index in range(3)]
        self.processes = [None] * 3
        self.acknowledged_count = 0
        self._start_spotps = start_spotps

    def start(self, *indexes, arguments=(), listen_address=None):
        for index in indexes:
            self.processes[index] = self._start_spotps(
                "coordinator", "--listen", listen_address or self.addresses[index], "--advertise",
                self.addresses[index], "--coordinators", self.address_list, "--data-directory",
                self.data_directories[index], *arguments)

    def get_etcd_pid(self, index):
        return int((self.data_directories[index] / "etcd.pid").read_text())

    def signal_machine(self, index, signal_number):
        os.kill(self.get_etcd_pid(index), signal_number)
        self.processes[index].send_signal(signal_number)

    def kill(self, *indexes):
        """Kills only the coordinators, and checks that their etcd members die with them."""
        etcd_pids = [self.get_etcd_pid(index) for index in indexes
                     if (self.data_directories[index] / "etcd.pid").exists()]
        for index in indexes:
            self.processes[index].send_signal(signal.SIGKILL)
        for index in indexes:
            self.processes[index].wait_for_exit()
        wait_until(lambda: not any(map(is_running, etcd_pids)), "etcd dies with its coordinator")

    def erase_disk(self, index):
        shutil.rmtree(self.data_directories[index])

    def save_disk(self, index, resumes_coordinator=True):
        """Copies the data directory of a running machine."""
        pause_processes([self.get_etcd_pid(index), self.processes[index].pid])
        subprocess.run(["cp", "-a", "--sparse=always", self.data_directories[index],
                        f"{self.data_directories[index]}.old"], check=True)
        os.kill(self.get_etcd_pid(index), signal.SIGCONT)
        if resumes_coordinator:
            self.processes[index].send_signal(signal.SIGCONT)

    def restore_disk(self, index):
        self.erase_disk(index)
        os.rename(f"{self.data_directories[index]}.old", self.data_directories[index])

    def run_etcdctl(self, index, *arguments, **options):
        return run_etcdctl(offset_address(self.addresses[index], ETCD_CLIENT_PORT_OFFSET),
                           *arguments, **options)

    def wait_for_voters(self, indexes=(0, 1, 2)):
        """Waits until exactly these members vote and are registered. Returns {index: member ID}."""
        def read_voter_records(index):
            records = self.run_etcdctl(index, "get", "--prefix", VOTER_KEY_PREFIX) or {}
            return {base64.b64decode(entry["value"]) for entry in records.get("kvs", [])}

        def find_voters():
            if not all(self.run_etcdctl(index, "get", "x", timeout_seconds=1) for index in indexes):
                return None
            members = (self.run_etcdctl(indexes[0], "member", "list") or {}).get("members", [])
            voters = {self.addresses.index(member["name"]): member["ID"] for member in members
                      if "name" in member and not member.get("isLearner")}
            expected_values = {b"voter %d" % member_id for member_id in voters.values()}
            # The reads are linearizable, so members differ only if a test has damaged a disk.
            are_registered = any(read_voter_records(index) >= expected_values for index in indexes)
            return voters if sorted(voters) == sorted(indexes) and are_registered else None
        return wait_until(find_voters, f"members {indexes} vote")

    def wait_for_voter_files(self):
        """Waits until each coordinator has also recorded on its disk that its member votes."""
        self.wait_for_voters()
        for directory in self.data_directories:
            voter_path = max(directory.glob("etcd/member-*")) / "voter"
            wait_until(voter_path.exists, f"{voter_path} exists")

    def find_etcd_leader(self):
        def is_leader(index):
            replies = self.run_etcdctl(index, "endpoint", "status", timeout_seconds=1) or []
            return any(reply["Status"].get("leader") == reply["Status"]["header"]["member_id"]
                       for reply in replies)
        return wait_until(lambda: list(filter(is_leader, range(3))), "etcd has a leader")[0]

    def get_cluster_id(self, index):
        """Returns the ID that etcd had at the first start. Each recovery stores it in a key."""
        reply = wait_until(lambda: self.run_etcdctl(index, "get", SEED_KEY))
        if "kvs" not in reply:
            return reply["header"]["cluster_id"]
        return int(base64.b64decode(reply["kvs"][0]["value"]).split()[0])

    def write_keys(self, index, count=3):
        """Like a coordinator, follows each write with a second one under the same leader."""
        def write_and_flush():
            write, flush = (self.run_etcdctl(index, *arguments, timeout_seconds=1) for arguments in
                            [("put", f"test/{self.acknowledged_count}", 1), ("del", "absent")])
            return write and flush and write["header"]["raft_term"] == flush["header"]["raft_term"]

        for _ in range(count):
            wait_until(write_and_flush, "a write is acknowledged")
            self.acknowledged_count += 1

    def check_keys(self, indexes=(0, 1, 2)):
        """Checks that the members vote and that each has every acknowledged write."""
        self.wait_for_voters(indexes)
        for index in indexes:
            reply = wait_until(lambda: self.run_etcdctl(index, "get", "--prefix", "test/"))
            assert reply.get("count", 0) == self.acknowledged_count, f"member {index}"

    def wait_for_log_line(self, index, text):
        wait_until(lambda: text in self.processes[index].read_log(), f"the log says '{text}'")

    def wait_for_recover_command(self, *lost_indexes):
        """Waits until every member refuses to start, and returns the command that they name."""
        expected_command = ["recover", "--coordinators", self.address_list, "--lost",
                            ",".join(self.addresses[index] for index in lost_indexes)]
        for address in self.addresses:
            assert expected_command == wait_until(lambda: find_recover_command(run_spotps(
                "ready", "--coordinators", self.address_list, "--etcd-member", address,
                check=False).stderr), f"{address} names the command")
        return expected_command

    def accept_loss(self, *lost_indexes):
        run_spotps(*self.wait_for_recover_command(*lost_indexes))
        self.wait_for_voters()
