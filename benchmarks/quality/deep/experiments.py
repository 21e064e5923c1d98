"""Trains and scores settings of the reference or of a simulated rule, and searches for the best."""

import copy
import dataclasses
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from benchmarks.quality.deep.delayed import DelayedSettings
from benchmarks.quality.deep.examples import Examples
from benchmarks.quality.deep.network import Model, Shape, evaluate_model
from benchmarks.quality.deep.sequential import SequentialSettings
from benchmarks.quality.deep.training import run_trainers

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


def run_experiments(task: Task, candidates: Sequence[Settings]) -> list[Outcome]:
    trainers = [
        settings.create_trainer(
            copy.deepcopy(task.initial_model)
            or settings.create_model(task.training, task.shape, task.seed), task.training)
        for settings in candidates]
    run_trainers(trainers)
    return [Outcome(settings, trainer.model, evaluate_model(trainer.model, task.held_out))
            for settings, trainer in zip(candidates, trainers)]


def tune_settings(run_candidates: Callable[[list[Settings]], list[Outcome]], start: Settings,
                  factors: dict[str, float], max_step_count: int) -> Outcome:
    """Multiplies and divides each named setting by its factor, and moves to the best result, until
    none gains. A step also tries the previous step's gains together.
    """
    def scale_settings(settings: Settings, scales: dict[str, float]) -> Settings:
        return dataclasses.replace(settings, **{
            name: type(getattr(settings, name))(f"{getattr(settings, name) * scale:.6g}")
            for name, scale in scales.items()})

    losses: dict[Settings, float] = {}
    best: Outcome | None = None
    center = start
    for _ in range(max_step_count):
        moves = [{name: factor ** sign} for name, factor in factors.items() for sign in (-1, 1)]
        candidates = [center, *(scale_settings(center, move) for move in moves)]
        for outcome in run_candidates([each for each in candidates if each not in losses]):
            losses[outcome.settings] = outcome.get_loss()
            best = min(best or outcome, outcome, key=Outcome.get_loss)
        assert best
        if losses[center] > best.get_loss() and best.settings not in candidates:
            center = best.settings  # The combined moves have failed.
            continue
        gains = sorted((pair for pair in zip(moves, candidates[1:])
                        if losses[pair[1]] < losses[center] * (1 - MIN_RELATIVE_GAIN)),
                       key=lambda pair: -losses[pair[1]])
        if not gains:
            break
        center = scale_settings(center, {name: scale for move, _ in gains
                                         for name, scale in move.items()})
    assert best
    return best
