"""Times one machine's share of a plain parallel transfer."""

import argparse
import json
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

TIMEOUT_SECONDS = 60


def download_file(url: str) -> int:
    """Discards its bytes, and returns their number."""
    buffer = bytearray(1 << 20)
    with urllib.request.urlopen(url, timeout=TIMEOUT_SECONDS) as response:
        return sum(iter(lambda: int(response.readinto(buffer)), 0))


def make_transfer_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, fromfile_prefix_chars="@",
        epilog="Give every machine the same --start-time; the slowest machine's time counts.")
    parser.add_argument("--index", type=int, default=0, help="of this machine")
    parser.add_argument("--count", type=int, default=1, help="of machines")
    parser.add_argument("--connections", type=int, default=8)
    parser.add_argument("--start-time", type=float, default=time.time(), help="Unix seconds")
    return parser


def measure_transfers(arguments: argparse.Namespace, urls: list[str],
                      transfer_file: Callable[[str], int]) -> None:
    """Prints the result as JSON. transfer_file returns the size of a URL."""
    time.sleep(max(arguments.start_time - time.time(), 0))
    with ThreadPoolExecutor(arguments.connections) as executor:
        byte_count = sum(executor.map(transfer_file, urls[arguments.index::arguments.count]))
    print(json.dumps({"byte_count": byte_count,
                      "seconds": round(time.time() - arguments.start_time, 1)}))
