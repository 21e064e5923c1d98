#!/usr/bin/env python3
"""Uploads or downloads one machine's share of objects of the size of a model's parts.

`upload` on the servers bounds an export, and `download` on the workers a warm start. Requests are
unsigned, so the store must allow anonymous access under the URL.
"""

import functools
import random
import urllib.request

from parallel_transfer import (TIMEOUT_SECONDS, download_file, make_transfer_parser,
                               measure_transfers)


def upload_file(contents: bytes, url: str) -> int:
    """Returns its size."""
    request = urllib.request.Request(url, contents, {"Content-Type": "application/octet-stream"},
                                     method="PUT")
    with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS):
        return len(contents)


def main() -> None:
    parser = make_transfer_parser(__doc__)
    parser.add_argument("--bytes", type=float, default=477e6 * 16, help="of the whole model")
    parser.add_argument("--parts", type=int, default=144)
    parser.add_argument("direction", choices=["upload", "download"])
    parser.add_argument("url", help="such as http://HOST:9000/BUCKET")
    arguments = parser.parse_args()
    urls = [f"{arguments.url}/part-{index:05}" for index in range(arguments.parts)]
    if arguments.direction == "download":
        measure_transfers(arguments, urls, download_file)
    else:
        contents = random.randbytes(round(arguments.bytes / arguments.parts))
        measure_transfers(arguments, urls, functools.partial(upload_file, contents))


if __name__ == "__main__":
    main()
