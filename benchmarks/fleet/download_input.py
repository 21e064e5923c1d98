#!/usr/bin/env python3
"""Downloads one worker machine's share of the URLs, which bounds a job's rate on them."""

from parallel_transfer import download_file, make_transfer_parser, measure_transfers


def main() -> None:
    parser = make_transfer_parser(__doc__)
    parser.add_argument("urls", nargs="+", help="or @FILE, with one in each line")
    arguments = parser.parse_args()
    measure_transfers(arguments, arguments.urls, download_file)


if __name__ == "__main__":
    main()
