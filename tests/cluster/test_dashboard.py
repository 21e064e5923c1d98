"""The dashboard and the metrics of a running job."""

import json
import os
import re
import shutil
import signal
import urllib.request

import pytest

from harness import allocate_loopback_host, get_status, wait_until

MARKUP_NAME = "<b id=injected>\"worker\" & co</b>"


def fetch_text(url):
    """Returns the body, or None if the request fails."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=10) \
                as response:
            return response.read().decode()
    except OSError:
        return None


def fetch_metrics(url):
    lines = (fetch_text(url + "metrics") or "").splitlines()
    return {name: float(value) for name, value in
            (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))}


@pytest.fixture
def browser():
    webdriver = pytest.importorskip("selenium.webdriver")
    if not (shutil.which("chromium") and shutil.which("chromedriver")):
        pytest.skip("requires chromium; run make install-optional")
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for name in ["headless", "disable-gpu", "disable-quic", "no-first-run", "disable-sync",
                 "disable-background-networking", "disable-component-update",
                 "disable-dev-shm-usage", "window-size=1280,900",
                 *(["no-sandbox"] if os.geteuid() == 0 else [])]:
        options.add_argument(f"--{name}")
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    service = webdriver.chrome.service.Service(shutil.which("chromedriver"))
    with webdriver.Chrome(service=service, options=options) as driver:
        yield driver


def test_page_follows_a_run_with_revocations(browser, start_train, start_spotps):
    train = start_train("--data", "synthetic:rows=1e8", "--unit-size", 256, "--workers", 4,
                        "--compute-time-ms", 100, "--restart-delay-ms", -1,
                        "--spot-price", 36, "--on-demand-price", 360)
    url = train.wait_until(lambda: re.search(r"dashboard: (\S+)", train.read_log()))[1]
    train.wait_until(lambda: fetch_text(url + "status.json"), "the dashboard has a status")
    browser.get(url)

    def select(selector, expression="element.textContent"):
        return browser.execute_script(
            f"return [...document.querySelectorAll(arguments[0])].map(element => {expression})",
            selector)

    def get_figure(label):
        return dict(select("#figures section", "[...element.children].slice(0, 2).map("
                           "child => child.textContent)")).get(label)

    wait_until(lambda: len(select("#fleet i")) == 4 and select("#loss-chart .series"))
    assert select("#phase") == ["running"]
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
