"""Compares models trained on real local clusters, with default settings and under revocations,
with the best of several sequential runs. Prints a Markdown table and exits with 1 on any miss.
"""

import argparse
import sys
from typing import Any

from benchmarks.quality.cases import Case, list_cases
from benchmarks.quality.comparison import (Losses, add_directory_options, compute_reference,
                                           prepare_case, run_case)


def print_result(case: Case, losses: Losses, report: Any) -> None:
    print(f"| {case.suite}: {case.get_name()} | {case.worker_count} "
          f"| {report['revocation_count']} | {losses.sequential:.5f} | {losses.cluster:.5f} "
          f"| {losses.get_excess_percent():+.2f}% | {losses.get_kept_gain_percent():.1f}% "
          f"| {report['wall_seconds']:.0f} | {'met' if losses.meets_limits(case) else 'MISSED'} |",
          flush=True)


def parse_shard(text: str) -> slice:
    index, _, count = text.partition("/")
    if not (index.isdecimal() and count.isdecimal() and int(index) < int(count)):
        raise argparse.ArgumentTypeError(f'"{text}" is not INDEX/COUNT with 0 <= INDEX < COUNT')
    return slice(int(index), None, int(count))


def main() -> None:
    cases = list_cases()
    suites = sorted({case.suite for case in cases})
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--suite", nargs="+", choices=suites, default=suites)
    parser.add_argument("--match", default="", help="only the cases whose name contains this text")
    parser.add_argument("--shard", type=parse_shard, default="0/1", metavar="INDEX/COUNT",
                        help="only every COUNT-th of the selected cases, from INDEX (0-based)")
    parser.add_argument("--references-only", action="store_true", help="only fill the cache")
    add_directory_options(parser)
    options = parser.parse_args()
    print("| Case | Workers | Revocations | Sequential | Cluster | Excess | Gain kept | Seconds "
          "| Limits |\n" + "|---" * 9 + "|")
    miss_count = 0
    cases = [case for case in cases
             if case.suite in options.suite and options.match in case.get_name()]
    for case in cases[options.shard]:
        if options.references_only:
            with prepare_case(case, options.scratch) as (inputs, _):
                compute_reference(case, inputs, options.cache)
            continue
        losses, report = run_case(case, options)
        print_result(case, losses, report)
        miss_count += not losses.meets_limits(case)
    sys.exit(1 if miss_count else 0)


if __name__ == "__main__":
    main()
