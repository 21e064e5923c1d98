"""Simulates update rules under delay. See journal/deep-update-rule.md.

A job has round_count rounds, and one round's rows are in flight. A step computes the gradients of
one window, and applies those that were computed a round earlier, so the last round is unused.
"""

import copy
import math
from dataclasses import dataclass

import torch

from benchmarks.quality.deep.examples import DEVICE, Batch, Examples
from benchmarks.quality.deep.network import (PRODUCT_DTYPE, Model, Shape, compute_gradients,
                                             create_model)
from benchmarks.quality.deep.training import Trainer, add_rows

NEWTON_SCHULZ_COEFFICIENTS = (3.4445, -4.775, 2.0315)
ADAM_STEP_SCALE = 0.1
ADAM_SECOND_MOMENT_DECAY = 0.99
MAX_STEP_BLOCK_SHAPE = (64, 384)  # The shorter and the longer side.
MOMENT_BLOCK_SIZE = 128
SAMPLE_ROW_COUNT = 1024
SAMPLE_INTERVAL = 16  # In rounds.
RIDGE = 0.1


@dataclass(frozen=True)
class DelayedSettings:
    """The defaults are those of --model dcn on 8M to 50M rows."""

    round_count: int = 1000
    windows_per_round: int = 1
    pushes_per_window: int = 16
    gradient_bits: int = 32  # Fewer: one scale for each row, and stochastic rounding.
    warmup_fraction: float = 0  # Of the job, for both rates.

    # A window of a fraction f of all examples takes a step of dense_rate * sqrt(f).
    dense_optimizer: str = "muon"  # Or adam, whose steps are also multiplied by ADAM_STEP_SCALE.
    dense_rate: float = 0.7
    weight_decay: float = 1
    momentum: float = 0.9
    lookahead_rounds: float = 1  # Pulls extrapolate the last step over this many rounds.
    input_moment_power: float = -1  # Of a layer's inputs' moments, which multiply its gradient.

    # Damped AdaGrad, for each push.
    embedding_rate: float = 0.25
    final_gradient_scale: float = 0.05  # The gradients' factor falls linearly from 1 to this.
    centering_fraction: float = 0.9  # Of the rows' mean gradient, which each row's loses.
    field_moment_power: float = -0.5  # Of the moments of a field's gradients, which multiply them.
    initial_accumulator: float = 0.03
    damping: float = 39
    initial_stddev: float = 0.1
    is_rowwise: bool = True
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


def orthogonalize_blocks(matrix: torch.Tensor) -> torch.Tensor:
    """The result has about the root mean square of orthogonalize_matrix's."""
    if len(matrix) > matrix.shape[1]:
        return orthogonalize_blocks(matrix.T).T
    short_side, long_side = MAX_STEP_BLOCK_SHAPE
    parts = []
    for part in matrix.tensor_split(math.ceil(len(matrix) / short_side)):
        blocks = part.tensor_split(math.ceil(part.numel() / (short_side * long_side)), 1)
        parts.append(torch.cat(list(map(orthogonalize_matrix, blocks)), 1) / len(blocks) ** 0.5)
    return torch.cat(parts)


def compute_moment_power(moments: torch.Tensor, power: float) -> torch.Tensor:
    """moments is one symmetric matrix or a batch, each scaled here to a mean eigenvalue of 1."""
    eigenvalues, vectors = torch.linalg.eigh(moments)
    eigenvalues = eigenvalues.clamp(min=0) / (eigenvalues.mean(-1, keepdim=True) + 1e-30)
    result: torch.Tensor = vectors * (eigenvalues[..., None, :] + RIDGE) ** power @ vectors.mT
    return result


def select_sample(rows: torch.Tensor) -> torch.Tensor:
    return rows.detach()[::math.ceil(len(rows) / SAMPLE_ROW_COUNT)].float()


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
        gain = (1 if stored_layer.bias is None
                else math.sqrt(stored_layer.out_features / stored_layer.in_features))
        self.step_scale = ADAM_STEP_SCALE if settings.dense_optimizer == "adam" else gain
        self.inputs = self.multiplier = torch.empty(0)
        pulled_layer.register_forward_pre_hook(lambda _, inputs: setattr(self, "inputs", inputs[0]))

    def update_multiplier(self) -> None:
        sample = torch.nn.functional.pad(select_sample(self.inputs), (0, 1),
                                         value=float(self.stored_layer.bias is not None))
        columns = torch.arange(sample.shape[1], device=DEVICE)
        block_indexes = columns.clamp(max=len(columns) - 2) // MOMENT_BLOCK_SIZE
        self.multiplier = compute_moment_power(
            sample.T @ sample * (block_indexes[:, None] == block_indexes),
            self.settings.input_moment_power)

    def compute_directions(self, gradients: torch.Tensor, step_index: torch.Tensor) -> torch.Tensor:
        settings = self.settings
        self.momenta.lerp_(gradients, 1 - settings.momentum)
        if settings.dense_optimizer == "adam":
            self.second_moments.lerp_(gradients.square(), 1 - ADAM_SECOND_MOMENT_DECAY)
            gradient_count = (step_index + 1 - settings.windows_per_round).clamp(min=1)
            bias_correction = 1 - ADAM_SECOND_MOMENT_DECAY ** gradient_count
            return self.momenta * (self.second_moments / bias_correction + 1e-16).rsqrt()
        return orthogonalize_blocks(self.momenta.lerp(gradients, 1 - settings.momentum))

    @torch.no_grad()
    def take_step(self, step_index: torch.Tensor, rate: torch.Tensor, decay: torch.Tensor) -> None:
        settings, weight, bias = self.settings, self.pulled_layer.weight, self.pulled_layer.bias
        assert weight.grad is not None
        # Rounding the window's sum has about the error of rounding each of its pushes.
        gradients = self.queue.exchange_entry(step_index, quantize_rows(
            join_bias(weight.grad, None if bias is None else bias.grad) @ self.multiplier,
            settings.gradient_bits))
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
        super().__init__(model, examples, examples.row_count // (settings.round_count * delay))
        self.settings = settings
        self.pulled_network = copy.deepcopy(model.network)
        self.layers = [WindowedLayer(stored, pulled, settings) for stored, pulled
                       in zip(model.network.modules(), self.pulled_network.modules())
                       if isinstance(stored, torch.nn.Linear)]
        keys = torch.zeros(self.batch_size * examples.field_count, dtype=torch.int64, device=DEVICE)
        self.key_queue = DelayQueue(delay, keys)
        self.gradient_queue = DelayQueue(delay, model.embeddings[keys])
        self.field_multipliers = torch.empty(0)

    def update_multipliers(self, gradients: torch.Tensor) -> None:
        """Each field's multiplier keeps the mean square of its gradients."""
        for layer in self.layers:
            layer.update_multiplier()
        sample = select_sample(gradients).transpose(0, 1)
        multipliers = compute_moment_power(sample.mT @ sample, self.settings.field_moment_power)
        norms = [rows.norm(dim=(1, 2), keepdim=True) for rows in (sample, sample @ multipliers)]
        self.field_multipliers = multipliers * norms[0] / (norms[1] + 1e-30)

    def take_step(self, batch: Batch) -> None:
        settings = self.settings
        labels, key_indexes = batch
        keys = key_indexes.flatten()
        gradients = compute_gradients(self.pulled_network,
                                      self.model.embeddings.index_select(0, keys), labels)
        gradients = gradients.view(*key_indexes.shape, -1)
        gradients -= settings.centering_fraction * gradients.mean(0)
        if self.step_index % (SAMPLE_INTERVAL * settings.windows_per_round) == 0:
            self.update_multipliers(gradients)
        scale = 1 - (1 - settings.final_gradient_scale) * self.step_index / self.step_count
        gradients = torch.einsum("rfi,fij->rfj", gradients,
                                 scale * self.field_multipliers).flatten(0, 1)
        keys, gradients = sum_by_push(keys, gradients, settings.pushes_per_window)
        keys = self.key_queue.exchange_entry(self.step_index, keys)
        gradients = self.gradient_queue.exchange_entry(
            self.step_index, quantize_rows(gradients, settings.gradient_bits))

        window_index = self.step_index[0] - settings.windows_per_round
        progress = (window_index / self.step_count).clamp(min=0)
        warmup_count = max(settings.warmup_fraction * self.step_count, 1)
        warmup_scale = ((window_index + 1) / warmup_count).clamp(0, 1)
        window_fraction = self.batch_size / (self.model.example_count + self.examples.row_count)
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
        row_count = self.examples.row_count
        staleness_fraction = (row_count / settings.round_count
                              / (model.example_count + progress * row_count + 1)).clamp(max=1)
        rate = settings.embedding_rate * warmup_scale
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
