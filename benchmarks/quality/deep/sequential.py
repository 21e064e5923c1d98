"""The reference: minibatch AdamW on the layers and AdaGrad on the embeddings, without delay."""

from dataclasses import dataclass

import torch

from benchmarks.quality.deep.examples import DEVICE, Batch, Examples
from benchmarks.quality.deep.network import Model, Shape, compute_gradients, create_model
from benchmarks.quality.deep.training import Trainer, add_rows

WARMUP_FRACTION = 0.02


@dataclass(frozen=True)
class SequentialSettings:
    """Both rates rise during WARMUP_FRACTION of the steps, and fall linearly to 0."""

    batch_size: int = 1024
    dense_rate: float = 0.003
    weight_decay: float = 0.05  # AdamW's.
    embedding_rate: float = 0.25
    initial_accumulator: float = 0.1  # The gradients are those of the batch's summed loss.
    initial_stddev: float = 0.1

    def create_model(self, examples: Examples, shape: Shape, seed: int) -> Model:
        return create_model(examples, shape, self.initial_stddev, is_rowwise=False, seed=seed)

    def create_trainer(self, model: Model, examples: Examples) -> Trainer:
        return SequentialTrainer(model, examples, self)


class SequentialTrainer(Trainer):
    def __init__(self, model: Model, examples: Examples, settings: SequentialSettings) -> None:
        super().__init__(model, examples, settings.batch_size)
        self.settings = settings
        self.dense_rate = torch.zeros((), device=DEVICE)
        self.optimizer = torch.optim.AdamW(
            model.network.parameters(), lr=self.dense_rate, weight_decay=settings.weight_decay,
            fused=True)
        self.gradient_sums = torch.zeros_like(model.embeddings)  # Zero between steps.

    def take_step(self, batch: Batch) -> None:
        model, settings = self.model, self.settings
        progress = (self.step_index[0] + 0.5) / self.step_count
        rate_scale = (progress / WARMUP_FRACTION).clamp(max=1) * (1 - progress)
        labels, key_indexes = batch
        keys = key_indexes.flatten()
        embeddings = model.embeddings.index_select(0, keys)
        gradients = compute_gradients(model.network, embeddings, labels)
        self.dense_rate.copy_(settings.dense_rate * rate_scale)
        self.optimizer.step()

        # Every occurrence of a key gets the key's sum, so repeated keys are assigned equal rows.
        gradients = add_rows(self.gradient_sums, keys, gradients).index_select(0, keys)
        self.gradient_sums.index_fill_(0, keys, 0)
        accumulators = model.accumulators.index_select(0, keys).addcmul_(gradients, gradients)
        model.accumulators.index_copy_(0, keys, accumulators)
        steps = gradients * (accumulators + settings.initial_accumulator).rsqrt()
        model.embeddings.index_copy_(
            0, keys, embeddings - settings.embedding_rate * rate_scale * steps)
        self.step_index += 1
