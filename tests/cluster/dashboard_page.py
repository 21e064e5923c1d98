"""The dashboard in a headless browser, and its HTTP endpoints."""

import contextlib
import os
import re
import shutil
import urllib.request

import pytest

from harness import wait_until


def fetch_text(url, timeout_seconds=10):
    """Returns the body, or None if the request fails."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(url, timeout=timeout_seconds) as response:
            return response.read().decode()
    except OSError:
        return None


def fetch_metrics(url):
    lines = (fetch_text(url + "metrics") or "").splitlines()
    return {name: float(value) for name, value in
            (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))}


def read_dashboard_url(process):
    return wait_until(lambda: re.search(r"dashboard: (\S+)", process.read_log()))[1]


class DashboardPage:
    def __init__(self, browser):
        self.browser = browser

    def select(self, selector, expression="element.textContent"):
        return self.browser.execute_script(
            f"return [...document.querySelectorAll(arguments[0])].map(element => {expression})",
            selector)

    def wait_for_text(self, selector, text, timeout_seconds=60):
        wait_until(lambda: any(text in content for content in self.select(selector)),
                   f"{selector} contains {text!r}", timeout_seconds)


@contextlib.contextmanager
def open_page(preferences=None):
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
    options.add_experimental_option("prefs", preferences or {})
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    service = webdriver.chrome.service.Service(shutil.which("chromedriver"))
    with webdriver.Chrome(service=service, options=options) as driver:
        driver.set_page_load_timeout(30)
        yield DashboardPage(driver)
