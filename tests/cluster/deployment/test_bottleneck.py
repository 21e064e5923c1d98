"""status, the dashboard, the metrics and the report name what limits a job."""

import contextlib
import random
import time
from types import SimpleNamespace

import pytest

from dashboard_page import fetch_metrics, read_dashboard_url
from harness import allocate_loopback_host, get_status, run_spotps, wait_until
from storage_server import StorageServer
from throttling_proxy import ThrottlingProxy

DETECTION_TIMEOUT_SECONDS = 10
CAPPED_BYTES_PER_SECOND = 300_000
INPUT_BYTES_PER_SECOND = 50_000


def make_clicks(row_count):
    generator = random.Random(1)
    return "".join(
        f"{row % 2} {row % 2 + 1}:1 " +
        " ".join(f"{key}:1" for key in sorted(generator.sample(range(3, 100_000), 20))) + "\n"
        for row in range(row_count)).encode()


@pytest.fixture
def job(start_spotps, tmp_path):
    """A compute-bound job on HTTP input. With two servers, neither can be evicted."""
    host = allocate_loopback_host()
    coordinators = f"{host}:7001"

    def start_command(command, *arguments):
        return start_spotps(command, "--coordinators", coordinators, *arguments,
                            environment={"no_proxy": "*"})

    with contextlib.ExitStack() as stack:
        storage = stack.enter_context(StorageServer())
        storage.put_object("/clicks", make_clicks(2000) * 200)
        coordinator = start_command("coordinator", "--listen", coordinators, "--dashboard",
                                    "127.0.0.1:0", "--data-directory", tmp_path / "coordinator")
        proxies = [stack.enter_context(ThrottlingProxy((host, 7101 + index))) for index in (0, 1)]
        for index, proxy in enumerate(proxies):
            start_command("server", "--listen", f"{host}:{7101 + index}", "--advertise",
                          proxy.address, "--name", f"server-{index}", "--machine", index,
                          "--data-directory", tmp_path / f"server-{index}")
        workers = [start_command("worker") for _ in range(2)]
        start_command("submit", "--data", storage.url + "/clicks", "--servers", 2, "--unit-size",
                      256, "--partitions", 31, "--compute-time-ms", 100, "--epochs", 2,
                      "--output", tmp_path / "out")
        wait_until(lambda: (get_status(coordinators) or {}).get("committed_unit_count"))
        yield SimpleNamespace(coordinators=coordinators, storage=storage, proxies=proxies,
                              workers=workers, start_command=start_command,
                              url=read_dashboard_url(coordinator))


def delay_input(job):
    def delay_request(handler):
        first, last = map(int, handler.headers["Range"].removeprefix("bytes=").split("-"))
        time.sleep(min((last - first) / INPUT_BYTES_PER_SECOND, 2 * DETECTION_TIMEOUT_SECONDS))

    job.storage.select_request_fault = delay_request
    # The running workers have read ahead, so the delay would not affect them for a long time.
    for worker in job.workers:
        worker.kill()
        job.start_command("worker")


def cap_one_server(job):
    job.proxies[1].bytes_per_second = CAPPED_BYTES_PER_SECOND


def cap_network(job):
    for proxy in job.proxies:
        proxy.bytes_per_second = CAPPED_BYTES_PER_SECOND


FAULTS = [(delay_input, "input", "Faster storage would help"),
          (cap_one_server, "servers", "Server server-1 takes"),
          (cap_network, "servers", "a faster network would help")]


@pytest.mark.parametrize("inject_fault, bottleneck, advice", FAULTS)
def test_status_and_metrics_name_the_bottleneck(job, inject_fault, bottleneck, advice):
    def wait_for_diagnosis(expected_bottleneck, expected_advice):
        def has_diagnosis():
            text = run_spotps("status", "--coordinators", job.coordinators).stdout
            metrics = fetch_metrics(job.url)
            return f" {expected_bottleneck}. " in text and expected_advice in text and \
                metrics.get(f'spotps_bottleneck{{bottleneck="{expected_bottleneck}"}}') == 1
        wait_until(has_diagnosis, expected_advice, DETECTION_TIMEOUT_SECONDS)

    wait_for_diagnosis("compute", "More workers would help")
    inject_fault(job)
    wait_for_diagnosis(bottleneck, advice)
    status = get_status(job.coordinators)
    assert status["bottleneck"] == bottleneck
    assert sum(status["time_fractions"].values()) == pytest.approx(1)
    if inject_fault is cap_one_server:
        assert status["slowest_server"] == "server-1"


@pytest.mark.parametrize("inject_fault, bottleneck, advice", FAULTS)
def test_page_names_the_bottleneck(browser_page, job, inject_fault, bottleneck, advice):
    browser_page.browser.get(job.url)
    browser_page.wait_for_text("#bottleneck", "compute", timeout_seconds=DETECTION_TIMEOUT_SECONDS)
    inject_fault(job)
    browser_page.wait_for_text("#advice", advice, timeout_seconds=DETECTION_TIMEOUT_SECONDS)
    assert browser_page.select("#diagnosis:not([hidden]) #bottleneck") == [bottleneck]


@pytest.mark.parametrize("arguments, bottleneck", [
    (["--partitions", 1, "--staleness", 0], "staleness"), ([], "ramp")])
def test_status_names_the_limit_that_leaves_workers_idle(start_train, arguments, bottleneck):
    train = start_train("--data", "synthetic:rows=1e7", "--unit-size", 256, "--workers", 4,
                        "--compute-time-ms", 1000, *arguments)
    status = train.wait_for_status(
        lambda status: status["bottleneck"] == bottleneck and status["worker_count"] == 4)
    assert "Fewer workers would do" in status["advice"]
    assert status["seconds_left"] is None


def test_report_keeps_the_timeline_and_the_usage(start_train, tmp_path):
    path = tmp_path / "clicks"
    path.write_bytes(make_clicks(20_000))
    train = start_train("--data", path, "--epochs", 1, "--workers", 1, "--unit-size", 1000,
                        "--compute-time-ms", 200)
    train.wait_for_success()
    report = train.read_report()
    assert report["input_paths"] == [str(path)]
    assert report["bottleneck"] in ("compute", "ramp")
    assert report["slowest_server"] in [server["name"] for server in report["servers"]]
    assert all(server["cpu_seconds"] > 0 for server in report["servers"])
    curve = report["loss_curve"]
    assert curve[-1]["example_count"] == 20_000 and curve[-1]["loss"] < curve[0]["loss"]
    assert "training ended" in [event["description"] for event in report["events"]]
    assert (0.19 < report["pull_to_commit_p50_seconds"] <= report["pull_to_commit_p99_seconds"]
            < report["wall_seconds"])
    usage = report["worker_usage"]
    assert usage.pop("cross_zone_bytes") == 0
    assert all(value > 0 for value in usage.values())
    assert usage["compute_seconds"] >= 0.2 * (report["unit_count"] - 1)
    assert usage["cpu_seconds"] < usage["compute_seconds"] < report["wall_seconds"]
