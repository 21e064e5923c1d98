"""Simulates update rules under delay. See journal/deep-update-rule.md.

A job has round_count rounds, and one round's rows are in flight. A step computes the gradients of
one window, and applies those that were computed a round earlier.
"""

import copy
import math
from dataclasses import dataclass

import torch

from benchmarks.quality.deep.examples import DEVICE, Examples
from benchmarks.quality.deep.network import (PRODUCT_DTYPE, Model, Shape, compute_gradients,
                                             create_model)
from benchmarks.quality.deep.training import Trainer, add_rows

NEWTON_SCHULZ_COEFFICIENTS = (3.4445, -4.775, 2.0315)
ADAM_STEP_SCALE = 0.1
ADAM_SECOND_MOMENT_DECAY = 0.99
WHITENING_ROW_COUNT = 1024
WHITENING_INTERVAL = 8  # In windows.


@dataclass(frozen=True)
class DelayedSettings:
    """The rates' defaults are those of a custom job with 39 fields in release 0.4.0."""

    round_count: int = 512
    windows_per_round: int = 4
    pushes_per_window: int = 16
    gradient_bits: int = 32  # Fewer: one scale for each row, and stochastic rounding.
    warmup_fraction: float = 0  # Of the job, for both rates.

    # A window of a fraction f of all examples takes a step of dense_rate * sqrt(f).
    dense_optimizer: str = "muon"  # Or adam, whose steps are also multiplied by ADAM_STEP_SCALE.
    dense_rate: float = 3
    weight_decay: float = 5
    momentum: float = 0.9
    lookahead_rounds: float = 0  # Pulls extrapolate the last step over this many rounds.
    whitening_ridge: float = 0  # If positive, steps are whitened by each layer's input moments.
    output_rate_scale: float = 1  # Multiplies the last layer's rate.

    # Damped AdaGrad, for each push.
    embedding_rate: float = 0.03
    final_embedding_rate_scale: float = 1  # The rate falls linearly to this fraction.
    initial_accumulator: float = 1
    damping: float = 78
    initial_stddev: float = 0.01
    is_rowwise: bool = False
    row_rounding: str = "none"  # To bfloat16: nearest or stochastic.

    def create_model(self, examples: Examples, shape: Shape, seed: int) -> Model:
        return create_model(examples, shape, self.initial_stddev, self.is_rowwise, seed)

    def create_trainer(self, model: Model, examples: Examples) -> Trainer:
        return DelayedTrainer(model, examples, self)


def normalize_matrix(matrix: torch.Tensor) -> torch.Tensor:
    return matrix / (matrix.norm() + 1e-30)


def orthogonalize_matrix(matrix: torch.Tensor) -> torch.Tensor:
    if len(matrix) > matrix.shape[1]:
        return orthogonalize_matrix(matrix.T).T
    if len(matrix) == 1:
        return normalize_matrix(matrix)
    linear, cubic, quintic = NEWTON_SCHULZ_COEFFICIENTS
    result = normalize_matrix(matrix).to(PRODUCT_DTYPE)
    for _ in range(5):
        gram = result @ result.T
        polynomial = torch.addmm(gram, gram, gram, beta=cubic, alpha=quintic)
        result = torch.addmm(result, polynomial, result, beta=linear)
    return result.float()


def quantize_rows(rows: torch.Tensor, bit_count: int) -> torch.Tensor:
    if bit_count == 32:
        return rows
    scales = rows.abs().amax(-1, keepdim=True) / (2 ** (bit_count - 1) - 1) + 1e-30
    return (rows / scales + torch.rand_like(rows)).floor() * scales


def round_to_bfloat16(values: torch.Tensor, rounding: str) -> torch.Tensor:
    if rounding == "nearest":
        return values.bfloat16().float()
    bits = values.view(torch.int32)
    return ((bits + torch.randint_like(bits, 1 << 16)) & -(1 << 16)).view(torch.float32)


def sum_by_push(keys: torch.Tensor, gradients: torch.Tensor,
                push_count: int) -> tuple[torch.Tensor, torch.Tensor]:
    """Returns the keys in another order, and each push's sum for a key at its first occurrence."""
    positions = torch.arange(len(keys), device=DEVICE)
    sorted_ids, order = (keys * push_count + positions * push_count // len(keys)).int().sort()
    first_positions = torch.searchsorted(sorted_ids, sorted_ids)
    sums = add_rows(torch.zeros_like(gradients), first_positions, gradients.index_select(0, order))
    return keys[order], sums


class DelayQueue:
    def __init__(self, length: int, like: torch.Tensor) -> None:
        self.entries = like.new_zeros(length, *like.shape)

    def exchange_entry(self, step_index: torch.Tensor, entry: torch.Tensor) -> torch.Tensor:
        """Stores entry, and returns the one of `length` steps ago, or else zeros."""
        slot = step_index % len(self.entries)
        oldest_entry = self.entries.index_select(0, slot)[0]
        self.entries.index_copy_(0, slot, entry[None])
        return oldest_entry


def join_bias(weight: torch.Tensor, bias: torch.Tensor | None) -> torch.Tensor:
    """Returns a new matrix with a last column for the bias, or else for zeros."""
    column = weight.new_zeros(len(weight)) if bias is None else bias
    return torch.cat([weight, column[:, None]], 1).detach()


class WindowedLayer:
    """The servers' state of one layer. It writes stored_layer, and what pulls return."""

    def __init__(self, stored_layer: torch.nn.Linear, pulled_layer: torch.nn.Linear,
                 settings: DelayedSettings) -> None:
        self.stored_layer, self.pulled_layer, self.settings = stored_layer, pulled_layer, settings
        self.weights = join_bias(stored_layer.weight, stored_layer.bias)
        self.momenta = torch.zeros_like(self.weights)
        self.queue = DelayQueue(settings.windows_per_round, self.weights)
        self.second_moments = torch.zeros_like(self.weights)
        self.step_scale = (ADAM_STEP_SCALE if settings.dense_optimizer == "adam"
                           else math.sqrt(stored_layer.out_features / stored_layer.in_features))
        if stored_layer.out_features == 1:
            self.step_scale *= settings.output_rate_scale
        self.identity = torch.eye(self.weights.shape[1], device=DEVICE)
        self.input_moments, self.whitening = self.identity.clone(), self.identity.clone()
        if settings.whitening_ridge > 0:
            pulled_layer.register_forward_pre_hook(lambda _, inputs: self.add_inputs(*inputs))

    def add_inputs(self, inputs: torch.Tensor) -> None:
        """Averages the second moments, scaled to a mean eigenvalue of 1, over about 10 windows."""
        sample = inputs.detach()[::math.ceil(len(inputs) / WHITENING_ROW_COUNT)]
        sample = torch.nn.functional.pad(sample, (0, 1),
                                         value=float(self.stored_layer.bias is not None))
        with torch.autocast(DEVICE.type, enabled=False):
            product = sample.float().T @ sample.float()
        self.input_moments.lerp_(product * (len(product) / (product.trace() + 1e-30)), 0.1)

    def update_whitening(self) -> None:
        factor = torch.linalg.cholesky_ex(
            self.input_moments + self.settings.whitening_ridge * self.identity)[0]
        self.whitening.copy_(torch.linalg.solve_triangular(factor, self.identity, upper=False))

    def compute_directions(self, gradients: torch.Tensor, step_index: torch.Tensor) -> torch.Tensor:
        settings = self.settings
        self.momenta.lerp_(gradients, 1 - settings.momentum)
        if settings.dense_optimizer == "adam":
            self.second_moments.lerp_(gradients.square(), 1 - ADAM_SECOND_MOMENT_DECAY)
            gradient_count = (step_index + 1 - settings.windows_per_round).clamp(min=1)
            bias_correction = 1 - ADAM_SECOND_MOMENT_DECAY ** gradient_count
            return self.momenta * (self.second_moments / bias_correction + 1e-16).rsqrt()
        directions = self.momenta.lerp(gradients, 1 - settings.momentum)
        if settings.whitening_ridge == 0:
            return orthogonalize_matrix(directions)
        directions = orthogonalize_matrix(directions @ self.whitening.T)
        return normalize_matrix(directions @ self.whitening) * directions.norm()

    @torch.no_grad()
    def take_step(self, step_index: torch.Tensor, rate: torch.Tensor, decay: torch.Tensor) -> None:
        settings, weight, bias = self.settings, self.pulled_layer.weight, self.pulled_layer.bias
        assert weight.grad is not None
        # Rounding the window's sum has about the error of rounding each of its pushes.
        gradients = self.queue.exchange_entry(step_index, quantize_rows(
            join_bias(weight.grad, None if bias is None else bias.grad), settings.gradient_bits))
        directions = self.compute_directions(gradients, step_index)
        steps = (directions * (rate * self.step_scale)).addcmul_(self.weights, decay)
        self.weights -= steps
        pulled_weights = self.weights.sub(
            steps, alpha=settings.lookahead_rounds * settings.windows_per_round)
        for layer, matrix in (self.stored_layer, self.weights), (self.pulled_layer, pulled_weights):
            layer.weight.copy_(matrix[:, :-1])
            if layer.bias is not None:
                layer.bias.copy_(matrix[:, -1])


class DelayedTrainer(Trainer):
    def __init__(self, model: Model, examples: Examples, settings: DelayedSettings) -> None:
        delay = settings.windows_per_round
        super().__init__(model, examples, len(examples.labels) // (settings.round_count * delay))
        self.step_count += delay
        self.settings = settings
        self.pulled_network = copy.deepcopy(model.network)
        self.layers = [WindowedLayer(stored, pulled, settings) for stored, pulled
                       in zip(model.network.modules(), self.pulled_network.modules())
                       if isinstance(stored, torch.nn.Linear)]
        keys = self.get_batch()[1].flatten().long()
        self.key_queue = DelayQueue(delay, keys)
        self.gradient_queue = DelayQueue(delay, model.embeddings[keys])

    def take_step(self) -> None:
        settings = self.settings
        if settings.whitening_ridge > 0 and self.step_index % WHITENING_INTERVAL == 0:
            for layer in self.layers:
                layer.update_whitening()
        labels, key_indexes = self.get_batch()
        keys = key_indexes.flatten().long()
        gradients = compute_gradients(self.pulled_network,
                                      self.model.embeddings.index_select(0, keys), labels)
        keys, gradients = sum_by_push(keys, gradients, settings.pushes_per_window)
        keys = self.key_queue.exchange_entry(self.step_index, keys)
        gradients = self.gradient_queue.exchange_entry(
            self.step_index, quantize_rows(gradients, settings.gradient_bits))

        window_index = self.step_index[0] - settings.windows_per_round
        progress = (window_index / self.batch_count).clamp(min=0)
        warmup_count = max(settings.warmup_fraction * self.batch_count, 1)
        warmup_scale = ((window_index + 1) / warmup_count).clamp(0, 1)
        window_fraction = self.batch_size / (self.model.example_count + len(self.examples.labels))
        rate = warmup_scale * (1 - progress) * settings.dense_rate * math.sqrt(window_fraction)
        decay = warmup_scale * (1 - progress) * settings.weight_decay * window_fraction
        for layer in self.layers:
            layer.take_step(self.step_index, rate, decay)
        self.update_embeddings(keys, gradients, progress, warmup_scale)
        self.step_index += 1

    def update_embeddings(self, keys: torch.Tensor, gradients: torch.Tensor, progress: torch.Tensor,
                          warmup_scale: torch.Tensor) -> None:
        """All pushes of a window use the accumulator after that window."""
        model, settings = self.model, self.settings
        squares = gradients.square()
        add_rows(model.accumulators, keys,
                 squares.mean(1, keepdim=True) if settings.is_rowwise else squares)
        accumulators = model.accumulators.index_select(0, keys)
        row_count = len(self.examples.labels)
        staleness_fraction = (row_count / settings.round_count
                              / (model.example_count + progress * row_count + 1)).clamp(max=1)
        rate = settings.embedding_rate * warmup_scale * (
            1 - (1 - settings.final_embedding_rate_scale) * progress)
        divisors = (accumulators + settings.initial_accumulator).sqrt_().addcmul_(
            accumulators, rate * settings.damping * staleness_fraction)
        changes = gradients / divisors * -rate
        if settings.row_rounding != "none":
            rows = round_to_bfloat16(model.embeddings.index_select(0, keys), "nearest")
            changes = round_to_bfloat16(rows + changes, settings.row_rounding) - rows
        add_rows(model.embeddings, keys, changes)
        if settings.row_rounding != "none":
            model.embeddings.index_copy_(0, keys, round_to_bfloat16(
                model.embeddings.index_select(0, keys), settings.row_rounding))
