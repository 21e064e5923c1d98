"""Compares real local clusters with the best sequential run on many seeds of a small input, where
one seed says little. Prints a Markdown table, and exits with 1 if a mean loss misses the limits.
"""

import argparse
import sys
from dataclasses import astuple

import numpy as np

from benchmarks.quality.cases import Case, list_small_cases
from benchmarks.quality.comparison import Losses, add_directory_options, run_case

FIRST_SEED = 2001  # No default was tuned on the seeds from here on.


def summarize_seeds(case: Case, seed_losses: list[Losses]) -> bool:
    """Prints a table row, and returns whether the mean losses meet the limits of case."""
    mean_losses = Losses(*np.mean([astuple(losses) for losses in seed_losses], axis=0))
    excess_percents = np.percentile([losses.get_excess_percent() for losses in seed_losses],
                                    [0, 50, 90, 100])
    print(f"| {case.get_name().replace(f'seed={FIRST_SEED},', '')} "
          + "".join(f"| {percent:+.2f}% " for percent in excess_percents)
          + f"| {mean_losses.get_kept_gain_percent():.1f}% "
          f"| {sum(losses.meets_limits(case) for losses in seed_losses)} of {len(seed_losses)} |",
          flush=True)
    return mean_losses.meets_limits(case)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2000, help="training rows for each seed")
    parser.add_argument("--seed-count", type=int, default=30)
    add_directory_options(parser)
    options = parser.parse_args()
    if options.seed_count < 1:
        parser.error(f"--seed-count is {options.seed_count}; expected at least 1")
    print("| Case | Least excess | Median | 90th percentile | Greatest | Pooled gain kept "
          "| Seeds within the limits |\n" + "|---" * 7 + "|")
    cases_by_seed = [list_small_cases("seeds", options.rows, [seed])
                     for seed in range(FIRST_SEED, FIRST_SEED + options.seed_count)]
    miss_count = 0
    for cases in zip(*cases_by_seed):
        miss_count += not summarize_seeds(cases[0], [run_case(case, options)[0] for case in cases])
    sys.exit(1 if miss_count else 0)


if __name__ == "__main__":
    main()
