"""Simulates a cold start with one update rule under delay, and prints its held-out results as JSON.
Requires PyTorch 2 and the target dump_examples. delayed.py describes the settings.
"""

import argparse
import dataclasses
import json

from benchmarks.quality.deep.cases import Case
from benchmarks.quality.deep.delayed import DelayedSettings
from benchmarks.quality.deep.examples import open_examples
from benchmarks.quality.deep.experiments import Task, run_experiment


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", type=Case.parse_name, metavar="GENERATOR,rows=N,seed=N")
    parser.add_argument("settings", type=json.loads, help='such as {"round_count": 1024}')
    options = parser.parse_args()
    # The second day's keys count too, so that the initial weights are those of the reference.
    locations = [location for day in (0, 1) for location in (
        options.case.get_training_location(day), options.case.get_held_out_location(day))]
    with open_examples(locations) as examples:
        outcome = run_experiment(Task(examples[0], examples[1], seed=options.case.seed),
                                 DelayedSettings(**options.settings))
    print(json.dumps({**outcome.metrics, "settings": dataclasses.asdict(outcome.settings)}))


if __name__ == "__main__":
    main()
