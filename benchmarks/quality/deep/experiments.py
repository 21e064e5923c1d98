"""Trains and scores settings of the reference or of a simulated rule, and searches for the best."""

import copy
import dataclasses
import math
from dataclasses import dataclass

from benchmarks.quality.deep.delayed import DelayedSettings
from benchmarks.quality.deep.examples import Examples
from benchmarks.quality.deep.network import Model, Shape, evaluate_model
from benchmarks.quality.deep.sequential import SequentialSettings

Settings = SequentialSettings | DelayedSettings
MIN_RELATIVE_GAIN = 5e-5


@dataclass(frozen=True)
class Task:
    training: Examples
    held_out: Examples
    initial_model: Model | None = None
    shape: Shape = Shape()
    seed: int = 1


@dataclass(frozen=True)
class Outcome:
    settings: Settings
    model: Model
    metrics: dict[str, float]

    def get_loss(self) -> float:
        return math.inf if math.isnan(self.metrics["log_loss"]) else self.metrics["log_loss"]


def run_experiment(task: Task, settings: Settings) -> Outcome:
    model = (copy.deepcopy(task.initial_model)
             or settings.create_model(task.training, task.shape, task.seed))
    settings.create_trainer(model, task.training).train_model()
    return Outcome(settings, model, evaluate_model(model, task.held_out))


def tune_settings(task: Task, start: Settings, factors: dict[str, float]) -> Outcome:
    """Multiplies or divides one named setting after another by its factor, while that gains."""
    best = run_experiment(task, start)
    visited = {start}
    for name, factor in factors.items():
        for scale in (factor, 1 / factor):
            while True:
                value = getattr(best.settings, name)
                settings = dataclasses.replace(best.settings, **{name: type(value)(value * scale)})
                if settings in visited:
                    break
                visited.add(settings)
                outcome = run_experiment(task, settings)
                if outcome.get_loss() >= best.get_loss() * (1 - MIN_RELATIVE_GAIN):
                    break
                best = outcome
    return best
