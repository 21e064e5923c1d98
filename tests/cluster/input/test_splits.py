"""Workers read each split once, in few requests and within their memory."""

import gzip
import itertools
import random
import signal
import string
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

import pytest

from input_files import check_feature_counts, count_features, generate_criteo_text
from storage_server import StorageServer, make_environment
from test_parquet import make_criteo_columns, write_files  # noqa: F401

SMALL_CLUSTER = ["--servers", 2, "--coordinator-count", 1]
MIB = 1 << 20


@pytest.fixture
def server():
    """A StorageServer whose `requests` lists the path and size of each read."""
    def record_request(request):
        if "Range" in request.headers:
            first, last = map(int, request.headers["Range"].removeprefix("bytes=").split("-"))
            storage_server.requests.append((request.path, last - first + 1))
    with StorageServer() as storage_server:
        storage_server.requests = []
        storage_server.select_request_fault = record_request
        yield storage_server


@pytest.fixture
def start_job(server, start_train, start_spotps, tmp_path):
    """start_job(*arguments) plans an integer job without workers. Its `sample_requests` are the
    planner's, and its start_workers(count, *arguments) returns the workers. Unless shares_output,
    they find none of the seekable copies in --output."""
    environment = make_environment(server.url)

    def start(*arguments, shares_output=True):
        train = start_train("--data", "s3://bucket/clicks", "--model", "integer", "--workers", 0,
                            *SMALL_CLUSTER, *arguments, environment=environment)
        train.wait_for_status(lambda status: status["phase"] == "running")
        for path in [] if shares_output else tmp_path.rglob("seekable-*.spotps"):
            path.unlink()
        train.sample_requests, server.requests = server.requests, []
        train.start_workers = lambda count, *options: [
            start_spotps("worker", "--coordinators", train.get_coordinators(), "--threads", 2,
                         *options, environment=environment) for _ in range(count)]
        return train
    return start


def make_libsvm_text(row_count, seed=1):
    """Returns text that hardly compresses, and each row's label and key."""
    generator = random.Random(seed)
    rows = [(generator.randrange(2), generator.randrange(5000)) for _ in range(row_count)]
    text = "".join(f"{label} {key}:1 # {generator.randbytes(100).hex()}\n" for label, key in rows)
    return text.encode(), rows


def count_keys(rows):
    click_counts = Counter(key for label, key in rows if label)
    return {key: (count, click_counts[key])
            for key, count in Counter(key for _, key in rows).items()}


def compress_with_zstd(text):
    return subprocess.run(["zstd", "-1"], input=text, stdout=subprocess.PIPE, check=True).stdout


def get_read_ratio(server):
    return (sum(size for _, size in server.requests)
            / sum(len(contents) for contents, _ in server.objects.values()))


def read_peak_memory(process):
    """Returns 0 once the process has exited."""
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].partition("kB")[0] or 0) * 1024


def wait_for_peak_memory(process):
    peak_size = 0
    while size := read_peak_memory(process):
        peak_size = size
        time.sleep(0.02)
    return peak_size


@pytest.mark.parametrize("order, max_read_ratio", [("time", 1.2), ("shuffle", 3)])
@pytest.mark.parametrize("compress, object_count, row_count", [
    (bytes, 1, 150_000), (compress_with_zstd, 3, 50_000), (compress_with_zstd, 40, 4000)],
    ids=["text", "streamed", "counted"])
def test_workers_read_little_more_than_the_input(server, start_job, order, max_read_ratio, compress,
                                                 object_count, row_count):
    rows = []
    for index in range(object_count):
        text, object_rows = make_libsvm_text(row_count, index)
        server.put_object(f"/bucket/clicks/{index}", compress(text))
        rows += object_rows
    train = start_job("--order", order, shares_output=False)
    train.start_workers(4)
    check_feature_counts(train, count_keys(rows))
    assert get_read_ratio(server) <= max_read_ratio


@pytest.mark.parametrize("shares_output", [False, True])
def test_memory_does_not_follow_the_size_of_a_compressed_object(server, start_job, shares_output):
    """The object has over 32 MiB, and its 64M features would take 490 MiB."""
    text, rows = make_libsvm_text(4000)
    text = text.replace(b" #", b"".join(b" %d:1" % key for key in range(5000, 5199)) + b" #")
    server.put_object("/bucket/clicks", gzip.compress(text, 1) * 80)
    assert len(server.objects["/bucket/clicks"][0]) > 32 * MIB
    train = start_job(shares_output=shares_output)
    assert read_peak_memory(train) < 200 * MIB
    (worker,) = train.start_workers(1, "--input-memory-mib", 64)
    assert wait_for_peak_memory(worker) < 200 * MIB
    expected_counts = count_keys(rows) | dict.fromkeys(
        range(5000, 5199), (len(rows), sum(label for label, _ in rows)))
    check_feature_counts(train, {key: (80 * count, 80 * click_count)
                                 for key, (count, click_count) in expected_counts.items()})
    assert get_read_ratio(server) <= (0.01 if shares_output else 1.2)


@pytest.mark.parametrize("column_count, row_count, row_group_size", [(8, 20_000, 2),
                                                                     (2000, 300, 300)])
@pytest.mark.parametrize("compression", ["snappy", "zstd"])
def test_parquet_metadata_is_not_held_once_for_each_thread(
        server, start_job, write_files, tmp_path, column_count, row_count,  # noqa: F811
        row_group_size, compression):
    columns = {f"c{index}": [row % 5 for row in range(row_count)] for index in range(column_count)}
    columns["label"] = [row % 3 // 2 for row in range(row_count)]
    write_files((tmp_path / "table", columns,
                 {"row_group_size": row_group_size, "compression": compression}))
    server.put_object("/bucket/clicks", (tmp_path / "table").read_bytes())
    train = start_job()
    assert read_peak_memory(train) < 600 * MIB
    (worker,) = train.start_workers(1, "--input-memory-mib", 256)
    assert wait_for_peak_memory(worker) < 512 * MIB
    train.wait_for_success()
    assert train.read_report()["example_count"] == row_count


def test_the_parts_of_a_row_group_share_bytes_and_page_locations(
        server, start_job, write_files, tmp_path):  # noqa: F811
    generator = random.Random(1)
    users = generator.choices([generator.getrandbits(60) for _ in range(1000)], k=400_000)
    write_files((tmp_path / "table", {"label": [user % 2 for user in users], "user": users},
                 {"use_dictionary": False, "compression": "none", "data_page_size": 32 << 10}))
    server.put_object("/bucket/clicks", (tmp_path / "table").read_bytes())
    train = start_job("--partitions", 8, "--unit-size", 2000, "--compute-time-ms", 25)
    (worker,) = train.start_workers(1)
    train.wait_for_status(lambda status: status["min_clock"] >= 12)
    worker.send_signal(signal.SIGTERM)
    worker.wait_for_exit()
    assert get_read_ratio(server) <= 1.1
    server.requests.clear()
    train.start_workers(1)
    train.wait_for_success()
    assert get_read_ratio(server) <= 0.7
    (counts,) = train.read_export().values()
    assert sorted(counts.values()) == sorted(
        count_keys([(user % 2, user) for user in users]).values())


def test_the_first_commit_does_not_wait_for_the_whole_row_group(
        server, start_job, write_files, tmp_path):  # noqa: F811
    values = [row % 2 for row in range(1_000_000)]
    write_files((tmp_path / "table", dict.fromkeys(["label", "user", "item", "site"], values),
                 {"use_dictionary": False, "compression": "none", "data_page_size": 32 << 10}))
    contents = (tmp_path / "table").read_bytes()
    server.put_object("/bucket/clicks", contents)
    train = start_job()
    delayed_offset = len(contents) * 19 // 40  # In the last pages of the second column.
    has_committed = threading.Event()

    def delay_request(request):
        first, last = map(int, request.headers["Range"].removeprefix("bytes=").split("-"))
        if first <= delayed_offset <= last:
            has_committed.wait()
    server.select_request_fault = delay_request
    train.start_workers(1)
    try:
        train.wait_for_status(lambda status: status["committed_unit_count"] > 0)
    finally:
        has_committed.set()
    train.wait_for_success()
    assert train.read_report()["example_count"] == len(values)


def test_shuffled_text_needs_few_requests_of_a_throttled_store(server, start_job):
    text, rows = make_libsvm_text(150_000)
    server.put_object("/bucket/clicks", text)
    train = start_job("--order", "shuffle")
    lock = threading.Lock()
    request_counts = Counter()

    def throttle_request():
        with lock:
            request_counts[second := int(time.monotonic())] += 1
            return "unavailable" if request_counts[second] > 2 else None
    server.select_fault = throttle_request
    train.start_workers(2)
    check_feature_counts(train, count_keys(rows))
    assert len(server.requests) <= 2 * len(text) / MIB


@pytest.mark.parametrize("input_format", ["gzip", "parquet"])
def test_the_planner_opens_only_a_sample_of_many_files(server, start_job, request, tmp_path,
                                                       monkeypatch, input_format):
    monkeypatch.setattr("storage_server.KEYS_PER_PAGE", 1000)
    text = generate_criteo_text(3000)
    lines = text.splitlines(keepends=True)
    offsets = sorted([0, len(lines), *random.Random(1).choices(range(len(lines)), k=199)])
    parts = ["".join(lines[begin:end]) for begin, end in itertools.pairwise(offsets)]
    assert "" in parts
    objects = [gzip.compress(part.encode()) if index % 9 else part.encode()
               for index, part in enumerate(parts)]
    if input_format == "parquet":
        empty_columns = dict.fromkeys(make_criteo_columns(lines[0]), [])
        request.getfixturevalue("write_files")(*(
            (tmp_path / str(index), make_criteo_columns(part) or empty_columns,
             {"row_group_size": 16}) for index, part in enumerate(parts)))
        objects = [(tmp_path / str(index)).read_bytes() for index in range(len(parts))]
    for index, contents in enumerate(10 * objects):
        server.put_object(f"/bucket/clicks/{index}", contents)
    train = start_job()
    assert len({path for path, _ in train.sample_requests}) < len(server.objects) / 2
    train.start_workers(3)
    check_feature_counts(train, count_features(10 * text))


@pytest.mark.parametrize("model", ["lr", "fm", "custom"])
def test_a_burst_of_long_rows_trains_without_a_pause(start_train, tmp_path, model):
    """The long rows are behind the last offset that the planner samples, and as short in bytes."""
    short_rows = "".join(f"{row % 2},{row % 10},{row % 7},{'x' * 240}\n" for row in range(10_000))
    elements = "|".join((string.ascii_letters + string.digits)[:60])
    (tmp_path / "rows.csv").write_text(
        f"label,a,b,note\n{short_rows * 100}" + f"0,{elements},{elements},\n" * 4000)
    script = "import spotps\nfor unit in spotps.Worker().units(): unit.examples; unit.push()"
    arguments = ["--table", "sums:int64:1:add", "--unit-size", 4096, "--worker-command",
                 f"{sys.executable} -c '{script}'"] if model == "custom" else []
    train = start_train("--data", tmp_path / "rows.csv", "--list-columns", "a,b", "--cross", "a,b",
                        "--ignore-columns", "note", "--model", model, "--epochs", 1, "--order",
                        "time", "--workers", 1, *SMALL_CLUSTER, *arguments)
    train.wait_for_success()
    assert train.read_report()["example_count"] == 1_004_000
    (tmp_path / "rows.csv").unlink()
