"""An endless integer job on a cluster with zones and throttled disks, and its measurements."""
import datetime
import re
import signal
import struct
import threading
import time

import fault_cluster

MEBIBYTE = 1 << 20


def get_worker_address(zone, index):
    return f"10.91.{128 + zone}.{index + 1}"


def sleep_until(monotonic_time):
    time.sleep(max(monotonic_time - time.monotonic(), 0))


class Fleet(fault_cluster.Cluster):
    """Each server has its own machine. disk_size only sets the free space that the servers see."""

    def __init__(self, directory, server_count=9, zone_count=3, disk_size="200g", **arguments):
        super().__init__(
            directory, server_count, zone_count=zone_count, disk_size=disk_size, **arguments
        )
        library = self.directory / "disk_throttle.so"
        fault_cluster.run_command(
            "cc",
            "-O2",
            "-shared",
            "-fPIC",
            "-o",
            library,
            fault_cluster.LIBRARY_DIRECTORY / "disk_throttle.c",
        )
        for index in range(server_count):
            self.get_throttle_path(index).write_bytes(bytes(24))
            self.server_variables[index] = {
                "LD_PRELOAD": str(library),
                "DISK_THROTTLE_FILE": str(self.get_throttle_path(index)),
            }
        self.statuses = []

    def get_throttle_path(self, index):
        return self.directory / "controls" / f"disk-{index}"

    def limit_disks(
        self, write_mib_per_second=0, read_mib_per_second=0, burst_seconds=0.1, indexes=None
    ):
        """A rate of 0 is unlimited."""
        for index in range(self.server_count) if indexes is None else indexes:
            with self.get_throttle_path(index).open("r+b") as file:
                file.write(
                    struct.pack(
                        "ddd",
                        write_mib_per_second * MEBIBYTE,
                        read_mib_per_second * MEBIBYTE,
                        burst_seconds,
                    )
                )

    def measure_disk_mib(self, index):
        return (
            sum(
                path.stat().st_size
                for path in self.get_disk("server", index).rglob("*")
                if path.is_file()
            )
            / MEBIBYTE
        )

    def list_zone_servers(self, zone):
        return list(range(zone, self.server_count, self.zone_count))

    def list_zone_addresses(self, zone, includes_workers=True):
        addresses = [
            fault_cluster.get_machine_address(index) for index in self.list_zone_servers(zone)
        ]
        prefix = get_worker_address(zone, 0)[:-1]
        return addresses + sorted(
            {
                worker.address
                for worker in self.workers
                if includes_workers and worker.address.startswith(prefix)
            }
        )

    def start_job(self, worker_count, options=(), worker_zones=None, workers_per_machine=4):
        """Returns once units commit and every replica is synced."""
        settings = {
            "--model": "integer",
            "--partitions": worker_count,
            "--clocks": 100000,
            "--compute-time-ms": 200,
            "--keys": 2000000,
            "--keys-per-unit": 5000,
            "--snapshot-interval-seconds": 0,
            **dict(options),
        }
        self.start_machines()
        self.wait_for_status(lambda status: status["live_coordinator_count"] == 3)
        self.start_submitter("output", *(f"{name}={value}" for name, value in settings.items()))
        zones = worker_zones or range(self.zone_count)
        for index in range(worker_count):
            zone = zones[index % len(zones)]
            address = get_worker_address(zone, index // len(zones) // workers_per_machine)
            self.start_worker(
                [fault_cluster.SPOTPS, "worker", "--threads", 1],
                address,
                SPOTPS_ZONE=f"zone-{zone}",
            )
        self.wait_for_status(
            lambda status: int(status.get("committed_unit_count", 0)) > 0
            and not status.get("under_replicated_shard_count")
        )
        threading.Thread(target=self.record_statuses, daemon=True).start()

    def crash_all_machines(self):
        """Kills all servers and coordinators at once, without a TCP reset. start_machines starts
        them again."""
        for index in range(self.server_count):
            self.isolations[index] = self.cut_network([fault_cluster.get_machine_address(index)])
        for process in self.nodes.values():
            fault_cluster.send_signal(process, signal.SIGKILL)
        for process in self.nodes.values():
            process.wait()

    def record_statuses(self):
        while True:
            if status := self.get_status():
                self.statuses.append((time.monotonic(), status))
            time.sleep(0.5)

    def list_commit_times(self, start_time, end_time):
        return [
            event[0]
            for event in self.read_traces()
            if event[2] == "committed" and start_time <= event[0] < end_time
        ]

    def measure_rate(self, start_time, end_time):
        return len(self.list_commit_times(start_time, end_time)) / (end_time - start_time)

    def measure_longest_gap(self, start_time, end_time):
        times = [start_time, *self.list_commit_times(start_time, end_time), end_time]
        return max(later - earlier for earlier, later in zip(times, times[1:]))

    def measure_slowest_unit(self, start_time, end_time):
        """Returns the longest time from a unit's first attempt to its commit, of the units that
        committed in the interval."""
        first_times, units_by_attempt, longest_seconds = {}, {}, 0
        for event_time, _, event, attempt_id, partition, clock in self.read_traces():
            if partition is not None and clock is not None:
                first_times.setdefault(
                    units_by_attempt.setdefault(attempt_id, (partition, clock)), event_time
                )
            if event == "committed" and start_time <= event_time < end_time:
                longest_seconds = max(
                    longest_seconds, event_time - first_times[units_by_attempt[attempt_id]]
                )
        return longest_seconds

    def list_log_lines(self, pattern, start_time=0, end_time=float("inf"), role="coordinator"):
        """Returns the sorted (monotonic time, message) of the matching lines of that role's
        logs."""
        now, monotonic_now, lines = datetime.datetime.now(), time.monotonic(), []
        for path in (self.directory / "logs").glob(f"{role}-*.log"):
            for line in path.read_text().splitlines():
                match = re.match(r"(\d\d:\d\d:\d\d\.\d+) (.*)", line)
                if match and re.search(pattern, match[2]):
                    age = now - datetime.datetime.combine(
                        now.date(), datetime.time.fromisoformat(match[1])
                    )
                    line_time = monotonic_now - (age.total_seconds() + 60) % 86400 + 60
                    if start_time <= line_time < end_time:
                        lines.append((line_time, f"{path.stem}: {match[2]}"))
        return sorted(lines)

    def list_evictions(self, start_time=0, end_time=float("inf")):
        """Returns (monotonic time, server index, reason)."""
        matches = [
            (line_time, re.search(r"server-(\d+) is evicted: (.*)", line))
            for line_time, line in self.list_log_lines("is evicted: ", start_time, end_time)
        ]
        return [(line_time, int(match[1]), match[2]) for line_time, match in matches]

    def print_timeline(self, start_time, end_time, step_seconds=2):
        commit_times = self.list_commit_times(start_time, end_time)
        lines = self.list_log_lines(
            "is evicted|is slower|is lost|resign|active in term", start_time, end_time
        )
        for step in range(int((end_time - start_time) / step_seconds)):
            first, last = start_time + step * step_seconds, start_time + (step + 1) * step_seconds
            status = (
                [{}]
                + [status for status_time, status in self.statuses if first <= status_time < last]
            )[-1]
            counts = " ".join(
                f"{server.get('replica_count', 0):2}"
                f"{'' if server['state'] == 'live' else server['state'][0]}"
                for server in sorted(
                    status.get("servers", []), key=lambda server: int(server["name"][7:])
                )
            )
            rate = sum(first <= value < last for value in commit_times) / step_seconds
            print(
                (
                    f"{first - start_time:4.0f} s: {rate:5.0f} units/s;"
                    f" replicas {counts};"
                ),
                f"under-replicated {status.get('under_replicated_shard_count', 0)}",
                status.get("wait_reason", ""),
            )
            for line_time, line in lines:
                if first <= line_time < last:
                    print(f"        {line_time - start_time:.1f} s: {line}")
