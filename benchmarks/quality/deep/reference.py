"""Trains the sequential references of --model dcn and of fm, and prints their held-out results as
JSON. Each further --data continues from the previous model, as a warm start does. Requires PyTorch
2 and the targets dump_examples and sequential_reference. Inputs have one key in each field, and no
row weights.
"""

import argparse
import dataclasses
import json
from typing import Any

from benchmarks.quality.cases import Inputs
from benchmarks.quality.deep.cases import RESULTS_PATH, Case
from benchmarks.quality.deep.examples import Examples, open_examples
from benchmarks.quality.deep.experiments import Task, run_experiment, tune_settings
from benchmarks.quality.deep.network import Shape
from benchmarks.quality.deep.sequential import SequentialSettings
from benchmarks.quality.references import train_sequential_models, tune_sequential_model

TUNING_FACTORS = {"dense_rate": 2.0, "embedding_rate": 2.0, "initial_stddev": 2.0,
                  "weight_decay": 4.0, "batch_size": 2.0}


def train_references(training: list[str], held_out: list[str], examples: list[Examples],
                     shape: Shape, seed: int,
                     earlier_results: list[Any] | None) -> list[dict[str, Any]]:
    """Returns a result for each input. Tunes the settings unless earlier_results has them."""
    model = None
    results = []
    for day in range(len(training)):
        task = Task(examples[day], examples[len(training) + day], model, shape, seed)
        fm_inputs = Inputs(training[day], held_out[day], initial=training[0] if day else None)
        if earlier_results:
            earlier = earlier_results[day]
            outcome = run_experiment(task, SequentialSettings(**earlier["settings"]))
            fm_result = train_sequential_models("fm", fm_inputs, [earlier["fm_setting"]])
        else:
            outcome = tune_settings(task, SequentialSettings(), TUNING_FACTORS)
            fm_result = tune_sequential_model("fm", fm_inputs)
        model = outcome.model
        results.append({**outcome.metrics, "fm_log_loss": fm_result["loss"],
                        "settings": dataclasses.asdict(outcome.settings),
                        "fm_setting": fm_result["setting"]})
    return results


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    inputs = parser.add_mutually_exclusive_group(required=True)
    inputs.add_argument("--case", type=Case.parse_name, metavar="GENERATOR,rows=N,seed=N")
    inputs.add_argument("--data", nargs="+", help="one location, or two for a warm start")
    parser.add_argument("--validation", nargs="+", default=[], help="one for each --data")
    parser.add_argument("--cold-only", action="store_true", help="omit the warm start of --case")
    parser.add_argument("--settings-of", metavar="CASE",
                        help=f"use the settings of this case of {RESULTS_PATH.name}, and tune none")
    parser.add_argument("--embedding-dimension", type=int, default=Shape.embedding_dimension)
    parser.add_argument("--cross-layers", type=int, default=Shape.cross_layers)
    parser.add_argument("--cross-rank", type=int, default=Shape.cross_rank)
    parser.add_argument("--hidden-units", type=lambda text: tuple(map(int, text.split(","))),
                        default=Shape.hidden_units)
    options = parser.parse_args()
    if options.case:
        days = range(1 if options.cold_only else 2)
        options.data = [options.case.get_training_location(day) for day in days]
        options.validation = [options.case.get_held_out_location(day) for day in days]
    if len(options.data) > 2 or len(options.validation) != len(options.data):
        parser.error(f"--data has {len(options.data)} locations and --validation has "
                     f"{len(options.validation)}; expected 1 or 2 for both")
    return options


def main() -> None:
    options = parse_arguments()
    shape = Shape(*(getattr(options, field.name) for field in dataclasses.fields(Shape)))
    earlier_results = (json.loads(RESULTS_PATH.read_text())[options.settings_of]
                       if options.settings_of else None)
    seed = options.case.seed if options.case else 1
    with open_examples(options.data + options.validation) as examples:
        print(json.dumps(train_references(options.data, options.validation, examples, shape, seed,
                                          earlier_results)))


if __name__ == "__main__":
    main()
