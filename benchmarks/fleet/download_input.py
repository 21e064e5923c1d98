#!/usr/bin/env python3
"""Downloads and discards one machine's share of the URLs, which bounds a job's rate on them.

Start it on every worker machine with the same --start-time; the slowest machine's time counts.
"""

import argparse
import json
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor


def download_file(url: str) -> int:
    """Returns its size."""
    buffer = bytearray(1 << 20)
    with urllib.request.urlopen(url, timeout=60) as response:
        return sum(iter(lambda: int(response.readinto(buffer)), 0))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, fromfile_prefix_chars="@")
    parser.add_argument("--index", type=int, default=0, help="of this machine")
    parser.add_argument("--count", type=int, default=1, help="of machines")
    parser.add_argument("--connections", type=int, default=8)
    parser.add_argument("--start-time", type=float, default=time.time(), help="Unix seconds")
    parser.add_argument("urls", nargs="+", help="or @FILE, with one in each line")
    arguments = parser.parse_args()
    time.sleep(max(arguments.start_time - time.time(), 0))
    with ThreadPoolExecutor(arguments.connections) as executor:
        byte_count = sum(executor.map(download_file,
                                      arguments.urls[arguments.index::arguments.count]))
    print(json.dumps({"byte_count": byte_count,
                      "seconds": round(time.time() - arguments.start_time, 1)}))


if __name__ == "__main__":
    main()
