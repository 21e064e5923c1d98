"""The 10 s of a reassignment and a worker's resources, with remote input and coordinator faults."""

import functools
import gzip
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time

import pytest

from harness import make_command, read_trace_events, wait_until
from input_files import check_feature_counts
from integer_job import make_job_arguments
from parquet_files import write_parquet_files
from standing_cluster import StandingCluster
from storage_server import make_environment
from test_splits import (MIB, compress_with_zstd, count_keys, get_read_ratio,  # noqa: F401
                         make_libsvm_text, server, start_job, wait_for_peak_memory)

MAX_REASSIGNMENT_SECONDS = 10
FAILING_WORKER_SCRIPT = """
import spotps
with spotps.Worker() as worker:
    while unit := worker.next_unit():
        unit.fail("the unit's input is unavailable")
"""
# It commits sys.argv[1] units, and blocks in the next one.
BLOCKING_WORKER_SCRIPT = """
import sys, time
import spotps
with spotps.Worker() as worker:
    remaining_count = int(sys.argv[1])
    while unit := worker.next_unit():
        if remaining_count == 0:
            print("unit blocked", flush=True)
            time.sleep(600)
        remaining_count -= 1
        unit.push()
"""
# Its third unit creates the file sys.argv[1], and lasts for as long as that exists.
HANGING_WORKER_SCRIPT = """
import pathlib, sys, time
import spotps
path = pathlib.Path(sys.argv[1])
with spotps.Worker() as worker:
    while unit := worker.next_unit():
        if unit.clock == 2 and not path.with_suffix(".done").exists():
            path.with_suffix(".done").touch()
            path.touch()
            while path.exists():
                time.sleep(0.5)
        unit.push()
"""


def put_long_object(storage_server, compress, repeat_count):
    """Stores one gzip member or zstd frame with repeat_count times 8 MB of text, and returns its
    rows."""
    text, rows = make_libsvm_text(2000)
    text = text.replace(b"\n", b"x" * 3800 + b"\n")
    storage_server.put_object("/bucket/clicks", compress(text * repeat_count))
    return rows * repeat_count


def compress_with_gzip(text):
    return gzip.compress(text, 1)


def get_first_offset(request):
    return int(request.headers["Range"].removeprefix("bytes=").split("-")[0])


def check_takeover(storage_server, train, lose_reader):
    """Calls lose_reader, and checks that the job goes on in time without the object's start."""
    object_size = len(storage_server.objects["/bucket/clicks"][0])
    # Stands for an object so large that reading its first quarter outlasts the deadline.
    available_time = time.monotonic() + MAX_REASSIGNMENT_SECONDS + 1

    def delay_first_quarter(request):
        if "Range" in request.headers and get_first_offset(request) < object_size / 4:
            time.sleep(max(available_time - time.monotonic(), 0))
    storage_server.select_request_fault = delay_first_quarter
    lose_reader()
    status = train.wait_for_status(bool)
    target = min(status["committed_unit_count"] + 10, status["total_unit_count"])
    train.wait_for_status(lambda status: status["committed_unit_count"] >= target)
    assert time.monotonic() < available_time - 1


@pytest.mark.parametrize("compress, shares_output", [
    (compress_with_gzip, True), (compress_with_zstd, True), (compress_with_gzip, False),
    (compress_with_zstd, False)])
def test_lost_reader_of_a_long_object_is_replaced_in_time(server, start_job,  # noqa: F811
                                                          compress, shares_output):
    rows = put_long_object(server, compress, 25)
    train = start_job("--order", "time", "--compute-time-ms", 20, shares_output=shares_output)
    (reader,) = train.start_workers(1)
    train.wait_for_status(lambda status: status["progress_fraction"] > 0.5)
    check_takeover(server, train, lambda: (reader.kill(), train.start_workers(1)))
    check_feature_counts(train, count_keys(rows))


@pytest.mark.skipif(not os.environ.get("SPOTPS_LONG_TESTS"), reason="takes half a minute")
@pytest.mark.parametrize("window_log", [20, pytest.param(27, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/remote-gzip-reread-from-start.md"))])
def test_lost_reader_of_a_zstd_frame_without_a_copy_is_replaced_in_time(
        server, start_job, window_log):  # noqa: F811
    generator = random.Random(1)
    text = b"".join(f"{row % 2} {row}:1 # {generator.randbytes(800).hex()}{'x' * 2400}\n".encode()
                    for row in range(50_000))
    server.put_object("/bucket/clicks", subprocess.check_output(
        ["zstd", "-1", f"--long={window_log}"], input=text))
    train = start_job("--order", "time", "--compute-time-ms", 20, shares_output=False)
    (reader,) = train.start_workers(1)
    train.wait_for_status(lambda status: status["progress_fraction"] > 0.5)
    check_takeover(server, train, lambda: (reader.kill(), train.start_workers(1)))


@pytest.mark.skipif(not os.environ.get("SPOTPS_LONG_TESTS"), reason="takes up to a minute")
def test_latency_does_not_limit_the_prefetch_of_a_zstd_file(server, start_job):  # noqa: F811
    text, rows = make_libsvm_text(400_000)
    server.put_object("/bucket/clicks", compress_with_zstd(text))
    train = start_job("--order", "time", shares_output=False)
    record_request = server.select_request_fault
    server.select_request_fault = lambda request: time.sleep(1.5) or record_request(request)
    train.start_workers(1)
    check_feature_counts(train, count_keys(rows))
    # A prefetch that stays at its initial 4 MiB has requests of 0.5 MiB.
    assert max(size for _, size in server.requests) > 2 * MIB


class SharedLink:
    """Responses share bytes_per_second, in equal parts."""

    def __init__(self, bytes_per_second):
        self.byte_count = 0
        self._bytes_per_second = bytes_per_second
        self._lock = threading.Lock()

    def limit_response(self, request):
        request.wfile.write = functools.partial(self._send_packets, request.connection)

    def _send_packets(self, connection, contents):
        packet_size = 64 << 10
        for offset in range(0, len(contents), packet_size):
            packet = contents[offset:offset + packet_size]
            with self._lock:
                time.sleep(len(packet) / self._bytes_per_second)
                self.byte_count += len(packet)
            connection.sendall(packet)


def limit_total_rate(storage_server, bytes_per_second):
    storage_server.select_request_fault = SharedLink(bytes_per_second).limit_response


def start_link_job(start_job, reads_copy, *arguments):  # noqa: F811
    """The workers download the seekable copies from the store, or else the input itself."""
    options = ["--output", "s3://bucket/out"] if reads_copy else []
    return start_job("--order", "time", *options, *arguments, shares_output=reads_copy)


def put_random_object(storage_server, compress, row_count, reads_copy):
    """Stores about 212 bytes for each row. If reads_copy, the seekable copy has about as many."""
    generator = random.Random(1)
    if reads_copy:
        block_row_count = 10_000
        text = "".join(
            f"{row % 2} " + " ".join(f"{key}:{generator.random() + 1:.7f}"
                                     for key in generator.sample(range(5000), 32)) + "\n"
            for row in range(block_row_count)).encode() * (row_count // block_row_count)
    else:
        text = b"".join(f"{row % 2} {row % 50_000}:1 # {generator.randbytes(200).hex()}\n".encode()
                        for row in range(row_count))
    storage_server.put_object("/bucket/clicks", compress(text))


@pytest.mark.skipif(not os.environ.get("SPOTPS_LONG_TESTS"), reason="takes a minute")
@pytest.mark.parametrize("reads_copy", [True, False])
@pytest.mark.parametrize("worker_options", [[], ["--input-memory-mib", 32]])
def test_lost_reader_of_a_zstd_frame_on_a_shared_link_is_replaced_in_time(
        server, start_job, worker_options, reads_copy):  # noqa: F811
    if reads_copy:
        put_random_object(server, compress_with_zstd, 400_000, reads_copy)
    else:
        generator = random.Random(1)
        server.put_object("/bucket/clicks", compress_with_zstd(b"".join(
            f"{row % 2} {row}:1 # {generator.randbytes(200).hex()}{'x' * 1600}\n".encode()
            for row in range(400_000))))
    train = start_link_job(start_job, reads_copy, "--unit-size", 1000)
    limit_total_rate(server, 4e6)
    workers = {f"worker-{index}": train.start_workers(
        1, "--name", f"worker-{index}", *worker_options)[0] for index in range(3)}
    status = train.wait_for_status(lambda status: status["progress_fraction"] > 0.75)
    reader = max(status["workers"], key=lambda worker: worker["committed_unit_count"])
    workers[reader["name"]].kill()
    deadline = time.monotonic() + MAX_REASSIGNMENT_SECONDS
    target = train.wait_for_status(bool)["committed_unit_count"] + 10
    train.wait_for_status(lambda status: status["committed_unit_count"] >= target)
    assert time.monotonic() < deadline


def check_commits_after_loss(storage_server, train, loss_fraction):
    """Kills the reader among three workers on a slow link, once progress exceeds loss_fraction."""
    limit_total_rate(storage_server, 6e6)
    workers = {f"worker-{index}": train.start_workers(1, "--name", f"worker-{index}")[0]
               for index in range(3)}
    status = train.wait_for_status(lambda status: status["progress_fraction"] > loss_fraction)
    reader = max(status["workers"], key=lambda worker: worker["committed_unit_count"])
    workers[reader["name"]].kill()
    train.start_workers(1)
    while (progress := status["progress_fraction"]) < 0.8:
        deadline = time.monotonic() + MAX_REASSIGNMENT_SECONDS
        status = train.wait_for_status(lambda status: status["progress_fraction"] > progress)
        assert time.monotonic() < deadline


@pytest.mark.skipif(not os.environ.get("SPOTPS_LONG_TESTS"), reason="takes two minutes")
@pytest.mark.parametrize("reads_copy", [True, False])
def test_default_units_of_a_zstd_frame_on_a_shared_link_commit_in_time_after_a_loss(
        server, start_job, reads_copy):  # noqa: F811
    put_random_object(server, compress_with_zstd, 1_000_000, reads_copy)
    check_commits_after_loss(server, start_link_job(start_job, reads_copy), 0.4)


def compress_in_short_frames(text):
    frame_size = 4_000_001
    return b"".join(compress_with_zstd(text[offset:offset + frame_size])
                    for offset in range(0, len(text), frame_size))


@pytest.mark.skipif(not os.environ.get("SPOTPS_LONG_TESTS"), reason="takes a minute")
@pytest.mark.parametrize("compress", [compress_in_short_frames, compress_with_gzip])
@pytest.mark.parametrize("reads_copy", [True, False])
def test_takeover_within_a_file_on_a_shared_link_commits_in_time(
        server, start_job, compress, reads_copy):  # noqa: F811
    put_random_object(server, compress, 500_000, reads_copy)
    check_commits_after_loss(server, start_link_job(start_job, reads_copy), 0.2)


@pytest.mark.skipif(not os.environ.get("SPOTPS_LONG_TESTS"), reason="takes two minutes")
@pytest.mark.parametrize("reads_copy", [True, False])
@pytest.mark.parametrize("file_count, row_count", [(8, 170_000), (12, 100_000)])
def test_takeover_among_several_files_on_a_shared_link_commits_in_time(
        server, start_job, file_count, row_count, reads_copy):  # noqa: F811
    put_random_object(server, compress_with_gzip, row_count, reads_copy)
    contents, _ = server.objects.pop("/bucket/clicks")
    for index in range(file_count):
        server.put_object(f"/bucket/clicks/{index}", contents)
    check_commits_after_loss(server, start_link_job(start_job, reads_copy), 0.03)


@pytest.mark.skipif(not os.environ.get("SPOTPS_LONG_TESTS"), reason="takes two minutes")
@pytest.mark.parametrize("reads_copy", [True, False])
def test_several_zstd_frames_on_a_shared_link_take_under_twice_their_transfer_time(
        server, start_job, reads_copy):  # noqa: F811
    file_count, bytes_per_second = 8, 6e6
    put_random_object(server, compress_with_zstd, 170_000, reads_copy)
    contents, _ = server.objects.pop("/bucket/clicks")
    for index in range(file_count):
        server.put_object(f"/bucket/clicks/{index}", contents)
    train = start_link_job(start_job, reads_copy)
    limit_total_rate(server, bytes_per_second)
    train.start_workers(3)
    wait_until(lambda: "Model: " in train.read_log(), "the published model",
               timeout_seconds=2 * file_count * len(contents) / bytes_per_second)


@pytest.mark.parametrize("compress, lost_index, commit_count", [
    (compress_with_gzip, 0, 1), (compress_with_gzip, 65, 10), (compress_with_zstd, 0, 1),
    (compress_with_zstd, 65, 10)])
def test_lost_shuffled_unit_of_a_long_object_starts_in_time(
        server, start_train, start_process, compress, lost_index, commit_count):  # noqa: F811
    generator = random.Random(1)
    text = "".join(f"{row % 2} {row}:1 # {generator.randbytes(400).hex()}{'x' * 3200}\n"
                   for row in range(2000)).encode()
    # The frame must be one, but gzip members are cheaper to repeat than to compress.
    contents = compress(text) * 64 if compress is compress_with_gzip else compress(text * 64)
    server.put_object("/bucket/clicks", contents)
    # A clock has 256 blocks, so each unit has two.
    train = start_train("--model=custom", "--table=counts:int64:1:add", "--order=shuffle",
                        "--data=s3://bucket/clicks", "--partitions=128", "--workers=0",
                        "--servers=2", environment=make_environment(server.url))
    environment = make_environment(server.url, SPOTPS_COORDINATORS=train.get_coordinators())

    def start_worker(unit_count):
        return start_process([sys.executable, "-c", BLOCKING_WORKER_SCRIPT, str(unit_count)],
                             environment)
    reader = start_worker(lost_index)
    wait_until(lambda: "unit blocked" in reader.read_log())
    train.wait_for_status(lambda status: status["committed_unit_count"] == lost_index)
    # Stands for an object so large that the store sends only 40% of it within the deadline.
    available_time = time.monotonic() + MAX_REASSIGNMENT_SECONDS + 1
    record_request, server.requests = server.select_request_fault, []

    def limit_bytes(request):
        record_request(request)
        if sum(size for _, size in server.requests) > len(contents) * 0.4:
            time.sleep(max(available_time - time.monotonic(), 0))
    server.select_request_fault = limit_bytes
    reader.kill()
    start_worker(128)
    target = lost_index + commit_count
    train.wait_for_status(lambda status: status["committed_unit_count"] >= target)
    assert time.monotonic() < available_time - 1


# A compute time cuts the split into parts.
@pytest.mark.parametrize("worker_count, options", [(1, []), (2, ["--compute-time-ms", 10])])
def test_scan_with_little_memory_fetches_small_row_groups_whole(server, start_job,  # noqa: F811
                                                                tmp_path, worker_count, options):
    generator = random.Random(1)
    rows = range(100_000)
    columns = {"label": [row % 2 for row in rows],
               "user": [generator.randbytes(64).hex() for _ in rows]}
    write_parquet_files((tmp_path / "table", columns, {"row_group_size": 4000}))
    server.put_object("/bucket/clicks", (tmp_path / "table").read_bytes())
    train = start_job("--order", "shuffle", *options)
    train.start_workers(worker_count, "--input-memory-mib", 16)
    train.wait_for_success()
    (counts,) = train.read_export().values()
    assert [count for count, _ in counts.values()] == [1] * len(rows)
    assert sum(size for _, size in server.requests) / len(server.requests) > 200_000


def test_shuffled_narrow_rows_stay_within_the_input_memory(server, start_job,  # noqa: F811
                                                           tmp_path):
    rows = range(1_500_000)
    write_parquet_files((tmp_path / "table", {"label": [row % 2 for row in rows],
                                              "user": [row % 5000 for row in rows]}, {}))
    server.put_object("/bucket/clicks", (tmp_path / "table").read_bytes())
    (worker,) = start_job("--order", "shuffle").start_workers(1, "--input-memory-mib", 64)
    assert wait_for_peak_memory(worker) < 200 * MIB


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="each part of a row group fetches the whole row group")
def test_slow_model_reads_a_remote_row_group_once(server, start_job, tmp_path):  # noqa: F811
    generator = random.Random(1)
    rows = range(200_000)
    write_parquet_files((tmp_path / "table", {"label": [row % 2 for row in rows],
                                              "user": [generator.getrandbits(60) for _ in rows]},
                         {}))
    server.put_object("/bucket/clicks", (tmp_path / "table").read_bytes())
    train = start_job("--order", "time", "--compute-time-ms", 20)
    train.start_workers(6)
    train.wait_for_success()
    assert get_read_ratio(server) <= 1.2


def test_worker_with_a_data_limit_reads_many_remote_files(server, start_job,  # noqa: F811
                                                          start_process):
    rows = [(index % 2, index % 100) for index in range(3000)]
    text = "".join(f"{label} {key}:1\n" for label, key in rows).encode()
    for index in range(150):
        server.put_object(f"/bucket/clicks/{index}", text)
    train = start_job()
    server.select_request_fault = lambda request: time.sleep(0.1)
    command = make_command(["worker", "--coordinators", train.get_coordinators(), "--threads=2"])
    start_process(["prlimit", f"--data={512 * MIB}", f"--stack={8 * MIB}", "--core=0", *command],
                  make_environment(server.url)).wait_for_success()
    check_feature_counts(train, count_keys(rows * 150))


def test_worker_lost_with_the_quorum_is_replaced_in_time_and_counted(start_spotps, tmp_path):
    cluster = StandingCluster(start_spotps, tmp_path)
    workers = [start_spotps("worker", *cluster.connection_arguments, "--threads=1",
                            environment={"SPOTPS_TRACE_DIRECTORY": str(tmp_path / "traces")})
               for _ in range(2)]
    cluster.start_command("submit", *make_job_arguments(100_000, 200), "--output", tmp_path / "out")
    cluster.wait_for_first_commit()
    # The next coordinator learns of the workers from a counters record, which takes up to 1 s.
    status = cluster.wait_for_status(lambda status: status["worker_count"] == 2)
    seconds = status["counters"]["training_seconds"]
    min_clock = cluster.wait_for_status(
        lambda status: status["counters"]["training_seconds"] > seconds + 1.5)["min_clock"]
    indexes = [(cluster.find_active_index() + offset) % 3 for offset in range(2)]
    cluster.coordinators.kill(*indexes)
    workers[0].kill()
    fault_time = time.monotonic()
    time.sleep(MAX_REASSIGNMENT_SECONDS)
    cluster.coordinators.start(*indexes)
    return_time = time.monotonic()
    start_time = wait_until(lambda: min(
        (event_time for event_time in read_trace_events(tmp_path / "traces", "started").values()
         if event_time > fault_time + 1), default=None))
    assert start_time - return_time < MAX_REASSIGNMENT_SECONDS
    cluster.wait_for_status(lambda status: status["min_clock"] > min_clock + 4)
    status = cluster.wait_for_status(lambda status: status["counters"]["reassignment_count"] > 0)
    assert status["counters"]["revocation_count"] > 0
    cluster.wait_for_status(
        lambda status: status["counters"]["max_reassignment_seconds"] > MAX_REASSIGNMENT_SECONDS)


def start_cluster(start_spotps, directory, outage_timeout_ms):
    def start_with_timeout(command, *arguments, **options):
        if command == "coordinator":
            arguments = (*arguments, f"--outage-timeout-ms={outage_timeout_ms}")
        return start_spotps(command, *arguments, **options)
    return StandingCluster(start_with_timeout, directory)


def start_hanging_job(start_spotps, start_process, directory, outage_timeout_ms=8000):
    """Returns the cluster, the only worker and the submitter, once the worker hangs."""
    cluster = start_cluster(start_spotps, directory, outage_timeout_ms)
    worker = start_process([sys.executable, "-c", HANGING_WORKER_SCRIPT, directory / "hang"],
                           {"SPOTPS_COORDINATORS": cluster.coordinators.address_list})
    submitter = cluster.start_command("submit", "--model=custom", "--table=counts:int64:1:add",
                                      "--partitions=1", "--clocks=3", "--staleness=0",
                                      "--workers=1", "--output", directory / "out")
    wait_until((directory / "hang").exists)
    return cluster, worker, submitter


def test_unit_that_hangs_through_a_failover_pauses_the_job(start_spotps, start_process, tmp_path):
    cluster, _, _ = start_hanging_job(start_spotps, start_process, tmp_path)
    cluster.coordinators.kill(cluster.find_active_index())
    status = cluster.wait_for_status(lambda status: status["phase"] == "paused")
    assert "unit (partition 0, clock 2) hangs" in status["failure_reason"]


def test_stopped_worker_gets_no_unit_blamed_for_a_hang(start_spotps, start_process, tmp_path):
    cluster, worker, submitter = start_hanging_job(start_spotps, start_process, tmp_path,
                                                   outage_timeout_ms=18000)
    os.kill(worker.pid, signal.SIGSTOP)
    time.sleep(19)
    cluster.wait_for_status(lambda status: status["worker_count"] == 0)
    os.kill(worker.pid, signal.SIGCONT)
    cluster.wait_for_status(lambda status: status["worker_count"] == 1)
    time.sleep(MAX_REASSIGNMENT_SECONDS + 3)  # A rejoin defers a pause for a hang.
    (tmp_path / "hang").unlink()
    submitter.wait_for_success()


def test_failover_does_not_restart_the_outage_timeout(start_spotps, start_process, tmp_path):
    cluster = start_cluster(start_spotps, tmp_path, outage_timeout_ms=16000)
    start_process([sys.executable, "-c", FAILING_WORKER_SCRIPT],
                  {"SPOTPS_COORDINATORS": cluster.coordinators.address_list})
    cluster.start_command("submit", "--model=custom", "--table=counts:int64:1:add",
                          "--partitions=1", "--clocks=1", "--workers=1",
                          "--output", tmp_path / "out")

    def get_failing_seconds(status):
        match = re.search(r" for (\d+) of ", status["wait_reason"])
        return int(match[1]) if match else 0
    logged_seconds = get_failing_seconds(
        cluster.wait_for_status(lambda status: get_failing_seconds(status) >= 3))
    # The next retry follows a backoff of several counter intervals.
    term = cluster.wait_for_status(
        lambda status: get_failing_seconds(status) > logged_seconds)["term"]
    cluster.coordinators.kill(cluster.find_active_index())
    status = cluster.wait_for_status(
        lambda status: status["term"] > term and
        (get_failing_seconds(status) > 0 or status["phase"] == "paused"))
    assert status["phase"] == "paused" or get_failing_seconds(status) >= logged_seconds
    cluster.wait_for_status(lambda status: status["phase"] == "paused")


@pytest.mark.parametrize("data_limit_mib", [None, 2048])
def test_train_divides_the_input_memory_among_its_workers(start_process, tmp_path, data_limit_mib):
    worker_count = 4
    limit_command = ["prlimit", f"--data={data_limit_mib * MIB}"] if data_limit_mib else []
    command = make_command(["train", "--data=synthetic:rows=100000", "--model=integer",
                            "--compute-time-ms=60000", f"--workers={worker_count}", "--servers=2",
                            "--output", tmp_path / "out"])
    # With one core, each worker has as many threads as if it were alone on the machine.
    start_process(["taskset", "-c", str(min(os.sched_getaffinity(0))), *limit_command, *command],
                  {"SPDLOG_LEVEL": "debug"})

    def read_budgets():
        text = "".join(path.read_text() for path in tmp_path.glob("out/logs/worker-*.log"))
        budgets = list(map(int, re.findall(r"the input memory is (\d+) MiB", text)))
        return budgets if len(budgets) == worker_count else None
    budgets_mib = wait_until(read_budgets)
    assert sum(budgets_mib) * MIB <= os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2
    if data_limit_mib:  # Each process has that limit for itself.
        assert min(budgets_mib) > data_limit_mib / 2 / worker_count


# Clock 60 hangs its first two attempts. The third loses its servers, and can open no connection.
CUT_OFF_BACKUP_SCRIPT = """
import contextlib, os, resource, socket, sys, time
import spotps
with spotps.Worker(pipeline_depth=1) as worker:
    while unit := worker.next_unit():
        if (unit.partition, unit.clock) == (0, 60):
            with open(sys.argv[1], "a") as attempts:
                attempts.write("x")
            if os.path.getsize(sys.argv[1]) < 3:
                time.sleep(600)
            sockets = []
            for descriptor in map(int, os.listdir("/proc/self/fd")):
                with contextlib.suppress(OSError):
                    sockets.append(socket.socket(fileno=os.dup(descriptor)))
            resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))
            for connection in sockets:
                with contextlib.suppress(OSError):
                    if connection.getpeername()[:1] == (sys.argv[2],):
                        connection.shutdown(socket.SHUT_RDWR)
        unit.pull("counts", list(range(100)))
        time.sleep(0.05)
        unit.push()
"""


def test_cut_off_backup_of_a_worker_with_commits_prevents_no_pause(start_spotps, start_process,
                                                                   tmp_path):
    cluster = start_cluster(start_spotps, tmp_path, 15000)
    for _ in range(3):
        start_process([sys.executable, "-c", CUT_OFF_BACKUP_SCRIPT, tmp_path / "attempts",
                       cluster._server_host],
                      {"SPOTPS_COORDINATORS": cluster.coordinators.address_list})
    submitter = cluster.start_command(
        "submit", "--model=custom", "--table=counts:int64:1:add", "--no-in-flight-limit",
        "--partitions=4", "--clocks=100", "--output", tmp_path / "out")
    assert submitter.wait_for_exit(timeout_seconds=65) == 4
