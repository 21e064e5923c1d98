"""The dashboard and the metrics of a running job."""

import contextlib
import json
import shutil
import signal
import socket
import subprocess
from urllib.parse import urlsplit

import pytest

from dashboard_page import fetch_metrics, fetch_text, open_page, read_dashboard_url
from harness import allocate_loopback_host, get_status, run_spotps, wait_until

LONG_JOB = ["--data", "synthetic:rows=1e8", "--unit-size", 256, "--workers", 2,
            "--compute-time-ms", 100, "--restart-delay-ms", -1]
MARKUP_NAME = "<b id=injected>\"worker\" & co</b>"


def test_page_follows_a_run_with_revocations(browser_page, start_train, start_spotps):
    train = start_train("--data", "synthetic:rows=1e8", "--unit-size", 256, "--workers", 4,
                        "--compute-time-ms", 100, "--restart-delay-ms", -1,
                        "--spot-price", 36, "--on-demand-price", 360)
    browser, select = browser_page.browser, browser_page.select
    url = read_dashboard_url(train)
    train.wait_until(lambda: fetch_text(url + "status.json"), "the dashboard has a status")
    browser.get(url)

    def get_figure(label):
        return dict(select("#figures section", "[...element.children].slice(0, 2).map("
                           "child => child.textContent)")).get(label)

    wait_until(lambda: len(select("#fleet i")) == 4 and select("#loss-chart .series"))
    wait_until(lambda: select("#phase") == ["running"])
    assert 0.3 < float(get_figure("Training loss")) < 0.8
    assert len(select("#servers .server")) == 3 and select("#clocks .bar")

    train.signal_process("worker", 0, signal.SIGKILL)
    train.signal_process("worker", 1, signal.SIGTERM)
    wait_until(lambda: get_figure("Revocations") == "2" and get_figure("Workers") == "2")
    wait_until(lambda: select("#worker-chart .revocation") and get_figure("Reassignments") != "0")
    assert float(get_figure("Cost saved")) > 0

    start_spotps("worker", "--coordinators", train.get_coordinators(), "--name", MARKUP_NAME)
    wait_until(lambda: any(MARKUP_NAME in title for title in select("#fleet i", "element.title")))
    for index in (2, 3):
        train.signal_process("worker", index, signal.SIGKILL)
    wait_until(lambda: any(MARKUP_NAME in text for text in select("#blocking-units li")))
    assert not select("#injected")

    train.signal_process("server", 2, signal.SIGKILL)
    wait_until(lambda: [text.split()[0] for text in select(".server.down")] == ["server-2"])
    resources = browser.execute_script(
        "return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert resources and all(name.startswith(url) for name in resources)
    assert browser.get_log("browser") == []

    train.kill()
    wait_until(lambda: select("#phase") == ["disconnected"])


@pytest.mark.parametrize("outcome, message", [
    ("succeeded", "its model is exported"), ("paused", "clicks.libsvm"),
    ("cancelled", "The job was cancelled"), ("failed", "--max-validation-loss")])
def test_page_keeps_the_outcome_after_train_exits(browser_page, start_train, start_spotps, tmp_path,
                                                  outcome, message):
    path = tmp_path / "clicks.libsvm"
    path.write_text("1 1:1\n0 2:1\n0 2:1\n0 1:1\n" * 5000)
    limits = ["--validation", path, "--max-validation-loss", 0.01] if outcome == "failed" else []
    train = start_train("--data", path, "--workers", 0, "--epochs", 1, *limits,
                        "--outage-timeout-ms", 4000)
    browser_page.browser.get(read_dashboard_url(train))
    browser_page.wait_for_text("#notice", "waiting for workers")
    assert browser_page.select("#phase") == ["waiting"]
    if outcome == "paused":
        path.unlink()
    if outcome == "cancelled":
        run_spotps("cancel", "--coordinators", train.get_coordinators())
    else:
        start_spotps("worker", "--coordinators", train.get_coordinators())
    assert (train.wait_for_exit() == 0) == (outcome == "succeeded")
    browser_page.wait_for_text("#coordinator", "no longer connected")
    assert browser_page.select("#phase") == [outcome]
    assert message in browser_page.select("#notice")[0]
    if outcome == "succeeded":
        assert browser_page.select("#percentage") == ["100%"]
        assert "20K examples in" in browser_page.select("#figures")[0]
        loss_text = f"loss{train.read_report()['training_loss']:.4f}"
        assert loss_text in browser_page.select("#figures")[0]
        assert not any("free: 0" in text for text in browser_page.select("#servers .server"))


def test_page_shows_lost_processes_and_an_outage(browser_page, start_train):
    train = start_train(*LONG_JOB)
    train.wait_for_commits()
    browser_page.browser.get(read_dashboard_url(train))
    wait_until(lambda: len(browser_page.select("#fleet i")) == 2)
    browser_page.browser.switch_to.active_element.send_keys("\t")
    name = browser_page.select("#fleet i:focus", "element.dataset.name")[0]
    details = browser_page.select("#worker-details")
    assert details[0].startswith(name)
    wait_until(lambda: browser_page.select("#worker-details") != details)
    assert browser_page.select("#fleet i:focus", "element.dataset.name") == [name]

    browser_page.wait_for_text("#coordinator", "3 of 3")
    wait_until(lambda: browser_page.select("#worker-chart .series", "element.points.length") >= [4])
    series_count = len(browser_page.select("#worker-chart .series"))
    for index in range(3):
        train.signal_process("coordinator", index, signal.SIGSTOP)
    browser_page.wait_for_text("#phase", "disconnected")
    for index in range(3):
        train.signal_process("coordinator", index, signal.SIGCONT)
    wait_until(lambda: len(browser_page.select("#worker-chart .series")) > series_count, "a gap")

    train.signal_process("coordinator", 2, signal.SIGSTOP)
    browser_page.wait_for_text("#coordinator", "2 of 3")
    browser_page.wait_for_text("#phase", "degraded")
    train.signal_process("server", 2, signal.SIGKILL)
    browser_page.wait_for_text("#events li", "server server-2 is lost")
    for index in range(2):
        train.signal_process("worker", index, signal.SIGKILL)
    browser_page.wait_for_text("#worker-details", f"{name}: disconnected")
    browser_page.wait_for_text("#phase", "waiting")


@pytest.mark.skipif(not shutil.which("pk12util"),
                    reason="requires libnss3-tools; run make install-optional")
def test_page_works_over_mutual_tls(start_train, tmp_path, monkeypatch):
    train = start_train(*LONG_JOB, "--tls")
    url = read_dashboard_url(train)
    database_directory = tmp_path / ".pki" / "nssdb"
    database_directory.mkdir(parents=True)
    database = ["-d", f"sql:{database_directory}"]
    for command in [
            ["openssl", "pkcs12", "-export", "-in", "certificate.pem", "-inkey", "key.pem",
             "-out", tmp_path / "operator.p12", "-passout", "pass:"],
            ["certutil", *database, "-N", "--empty-password"],
            ["certutil", *database, "-A", "-n", "spotps", "-t", "C,,", "-i", "ca.pem"],
            ["pk12util", *database, "-i", tmp_path / "operator.p12", "-W", ""]]:
        subprocess.run(command, check=True, cwd=tmp_path / "out/cluster/credentials/operator")
    monkeypatch.setenv("HOME", str(tmp_path))
    # This replaces the dialog that selects a client certificate.
    with open_page({"profile.content_settings.exceptions.auto_select_certificate":
                    {url.rstrip("/") + ",*": {"setting": {"filters": [{}]}}}}) as browser_page:
        browser_page.browser.get(url)
        browser_page.wait_for_text("#phase", "running")
        assert url.startswith("https://")
        # A job is running before its servers have registered.
        wait_until(lambda: len(browser_page.select("#servers .server")) == 3,
                   "the page lists 3 servers")


def test_metrics_are_served_beside_idle_connections(start_train):
    url = read_dashboard_url(start_train(*LONG_JOB))
    with contextlib.ExitStack() as connections:
        for _ in range(80):
            connections.enter_context(socket.create_connection(("127.0.0.1", urlsplit(url).port)))
        assert "spotps_coordinator_up" in fetch_text(url + "metrics", timeout_seconds=5)


def test_every_coordinator_serves_the_metrics_through_a_failover(start_spotps, tmp_path):
    host = allocate_loopback_host()
    addresses = [f"{host}:{7001 + index}" for index in range(3)]
    coordinators = ",".join(addresses)
    urls = [f"http://{host}:{8001 + index}/" for index in range(3)]
    processes = [start_spotps("coordinator", "--listen", address, "--coordinators", coordinators,
                              "--data-directory", tmp_path / f"coordinator-{index}",
                              "--dashboard", f"{host}:{8001 + index}")
                 for index, address in enumerate(addresses)]
    for url in urls:
        wait_until(lambda: fetch_metrics(url).get('spotps_job_phase{phase="no_job"}') == 1)

    status = wait_until(lambda: get_status(coordinators))
    active_index = addresses.index(status["active_coordinator"])
    processes.pop(active_index).kill()
    urls.pop(active_index)
    for url in urls:
        wait_until(lambda: fetch_metrics(url).get("spotps_term", 0) > status["term"])
    assert json.loads(fetch_text(urls[0] + "status.json")).keys() == status.keys()

    processes.pop().kill()
    wait_until(lambda: fetch_metrics(urls[0]) == {"spotps_coordinator_up": 0})
