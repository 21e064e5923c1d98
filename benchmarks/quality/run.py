"""Compares models trained on real local clusters, with default settings and under revocations,
with tuned sequential AdaGrad, and with Vowpal Wabbit if `vw` is on the PATH. Prints a Markdown
table and exits with 1 on any miss.
"""

import argparse
import re
import statistics
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

from benchmarks.common import CACHE_DIRECTORY
from benchmarks.quality.cases import Case, list_cases
from benchmarks.quality.comparison import Comparison, Result

SUITES = ["real", "drift", "noise", "synthetic", "planted", "mf", "small", "delay", "hourly",
          "weights", "large", "stress"]
MAX_SPREAD_PERCENT = 0.5
MAX_REGRESSION_PERCENT = 0.1


def print_result(case: Case, worker_count: int, result: Result, misses: list[str]) -> None:
    baseline = "" if result.baseline_loss is None else f"{result.baseline_loss:.5f}"
    matched_ratio = result.matched_calibration_ratio
    matched = "" if matched_ratio is None else f"{matched_ratio:.3f}"
    print(f"| {case.suite}: {case.get_name()} | {worker_count} | {result.revocation_count} "
          f"| {baseline} | {result.sequential_loss:.5f} | {result.loss:.5f} "
          f"| {result.get_excess_percent():+.2f}% | {result.get_kept_gain_percent():.1f}% "
          f"| {result.calibration_ratio:.3f} | {matched} | {result.label_ratio:.3f} "
          f"| {result.wall_seconds:.1f} | {' '.join(misses)} |",
          flush=True)


def parse_shard(text: str) -> slice:
    index, _, count = text.partition("/")
    if not (index.isdecimal() and count.isdecimal() and int(index) < int(count)):
        raise argparse.ArgumentTypeError(f'"{text}" is not INDEX/COUNT with 0 <= INDEX < COUNT')
    return slice(int(index), None, int(count))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--suite", nargs="+", choices=SUITES, default=SUITES)
    parser.add_argument("--match", default="", help="a regular expression for the cases' names")
    parser.add_argument("--shard", type=parse_shard, default="0/1", metavar="INDEX/COUNT",
                        help="only every COUNT-th of the selected cases, from INDEX (0-based)")
    parser.add_argument("--real-data", type=Path, metavar="DIRECTORY",
                        help="has NAME/train*.EXT and NAME/test.EXT for each real data set, in "
                             "LIBSVM format or as .csv with a column 'label' or 'rating'")
    parser.add_argument("--workers", type=int, nargs="+", default=[64], help="fleet sizes")
    parser.add_argument("--repeats", type=int, default=1, help="identical runs, which must agree")
    parser.add_argument("--seed", type=int, default=201, help="of the generated inputs")
    parser.add_argument("--with-validation", action="store_true",
                        help="pass the held-out rows to the job as --validation")
    parser.add_argument("--against", type=Path, metavar="BINARY",
                        help="compare with 8 workers of another spotps build instead")
    parser.add_argument("--cache", type=Path, default=CACHE_DIRECTORY / "quality",
                        help="directory of the references' results")
    parser.add_argument("--scratch", type=Path, help="directory for inputs and clusters' files")
    parser.add_argument("train_options", nargs="*", help="after --: more options for `train`")
    return parser.parse_args()


def run_case(case: Case, options: argparse.Namespace) -> tuple[list[Result], int]:
    """Prints and returns the case's results, and returns their number of misses."""
    all_results: list[Result] = []
    miss_count = 0
    if options.against:
        case = replace(case, max_excess_percent=MAX_REGRESSION_PERCENT)
    with tempfile.TemporaryDirectory(prefix="spotps-quality-", dir=options.scratch) as directory:
        comparison = Comparison(case, Path(directory), options.cache, options.against)
        for worker_count in options.workers:
            results = [comparison.run_cluster(worker_count, options.with_validation,
                                              options.train_options)
                       for _ in range(options.repeats)]
            for result in results:
                spread_percent = 100 * (result.loss / min(other.loss for other in results) - 1)
                misses = result.list_misses(case)
                misses += ["spread"] * (spread_percent > MAX_SPREAD_PERCENT)
                print_result(case, worker_count, result, misses)
                miss_count += len(misses)
            all_results += results
    return all_results, miss_count


def main() -> None:
    options = parse_arguments()
    cases = [case for case in list_cases(options.seed, options.real_data)
             if case.suite in options.suite and re.search(options.match, case.get_name())]
    if not cases:
        sys.exit("no case matches --suite and --match; the suite 'real' requires --real-data")
    print("| Case | Workers | Revocations | Baseline | Sequential | Cluster | Excess | Gain kept "
          "| Calibration | Matched | Over labels | Seconds | Misses |\n" + "|---" * 13 + "|")
    total_miss_count = 0
    small_ratios = []
    for case in cases[options.shard]:
        results, miss_count = run_case(case, options)
        total_miss_count += miss_count
        small_ratios += [result.loss / result.baseline_loss for result in results
                         if case.max_excess_percent is None and result.baseline_loss]
    if small_ratios:
        mean_ratio = statistics.mean(small_ratios)
        print(f"\nSmall inputs: the mean loss is {mean_ratio:.4f} times Vowpal Wabbit's")
        total_miss_count += mean_ratio > 1
    sys.exit(1 if total_miss_count else 0)


if __name__ == "__main__":
    main()
