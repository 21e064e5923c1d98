"""Writes LIBSVM files of kinds that the product's synthetic source lacks, with planted models."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]

CHUNK_ROW_COUNT = 10_000
PLANTED_RANK = 4
SIGNIFICANT_DIGIT_COUNT = 3


@dataclass(frozen=True)
class Rows:
    """Arrays of shape (rows, slots). A slot whose value is 0 is absent from its row."""

    indexes: Integers
    values: Floats
    planted_values: Floats  # What the planted model sees, such as values without their scale.


# Takes a generator that has the same state in every call, one for the rows, and the row count.
RowSampler = Callable[[np.random.Generator, np.random.Generator, int], Rows]


def draw_zipf(random: np.random.Generator, cardinality: int | Integers,
              shape: tuple[int, int]) -> Integers:
    """Returns ranks below cardinality, with a probability of about 1 / (rank + 1)."""
    return ((cardinality + 1.0) ** random.random(shape)).astype(np.int64) - 1


def draw_fields(random: np.random.Generator, cardinalities: list[int], row_count: int) -> Rows:
    sizes = np.array(cardinalities)
    indexes = np.cumsum(sizes) - sizes + draw_zipf(random, sizes, (row_count, len(sizes)))
    return Rows(indexes, np.ones(indexes.shape), np.ones(indexes.shape))


def make_dense_rows(values: Floats, planted_values: Floats) -> Rows:
    return Rows(np.broadcast_to(np.arange(values.shape[1]), values.shape), values, planted_values)


def prepend_dense(values: Floats, planted_values: Floats, sparse: Rows) -> Rows:
    dense = make_dense_rows(values, planted_values)
    return Rows(np.hstack([dense.indexes, sparse.indexes + values.shape[1]]),
                np.hstack([values, sparse.values]),
                np.hstack([planted_values, sparse.planted_values]))


def draw_dense(_: np.random.Generator, random: np.random.Generator, row_count: int) -> Rows:
    """100 independent normal features of mean 1."""
    values = random.normal(1, 1, (row_count, 100))
    return make_dense_rows(values, values)


def draw_correlated(fixed: np.random.Generator, random: np.random.Generator,
                    row_count: int) -> Rows:
    """80 normal features of mean 0, with 90% of their variance from one latent value."""
    common = random.normal(0, np.sqrt(0.9), (row_count, 1)) * fixed.choice([-1, 1], 80)
    values = common + random.normal(0, np.sqrt(0.1), common.shape)
    return make_dense_rows(values, values)


def draw_mixed_scales(fixed: np.random.Generator, random: np.random.Generator,
                      row_count: int) -> Rows:
    """20 exponential features with means from 0.1 to 1,000, and 10 categorical fields."""
    values = random.exponential(1, (row_count, 20))
    return prepend_dense(values * 10 ** fixed.uniform(-1, 3, 20), values,
                         draw_fields(random, [10, 100, 1000, 10_000, 50_000] * 2, row_count))


def draw_many_fields(_: np.random.Generator, random: np.random.Generator, row_count: int) -> Rows:
    """200 categorical fields."""
    return draw_fields(random, [5, 30, 200, 1000] * 50, row_count)


def draw_few_fields(_: np.random.Generator, random: np.random.Generator, row_count: int) -> Rows:
    """5 categorical fields."""
    return draw_fields(random, [7, 24, 500, 20_000, 100_000], row_count)


def draw_unit_norm(_: np.random.Generator, random: np.random.Generator, row_count: int) -> Rows:
    """30 categorical fields, with each row scaled to a norm of 1."""
    rows = draw_fields(random, [10, 300, 20_000] * 10, row_count)
    return Rows(rows.indexes, rows.values / np.sqrt(30), rows.values)


def draw_documents(fixed: np.random.Generator, random: np.random.Generator,
                   row_count: int) -> Rows:
    """Documents of 5 to 120 words on 20 topics, as TF-IDF vectors of norm 1."""
    word_count, shape = 100_000, (row_count, 120)
    ranks = draw_zipf(random, word_count, shape)
    topic_shifts = fixed.integers(word_count, size=20)[draw_zipf(random, 20, (row_count, 1))]
    indexes = (ranks + topic_shifts * (random.random(shape) < 0.4)) % word_count
    lengths = np.clip(random.lognormal(3.5, 0.7, (row_count, 1)), 5, shape[1])
    values = np.log(2 + ranks) * (np.arange(shape[1]) < lengths)
    values /= np.linalg.norm(values, axis=1, keepdims=True)
    return Rows(indexes, values, values)


def draw_embeddings(fixed: np.random.Generator, random: np.random.Generator,
                    row_count: int) -> Rows:
    """A 48-dimensional embedding of norm 1 and rank about 8, and 8 categorical fields."""
    values = random.normal(size=(row_count, 8)) @ fixed.normal(size=(8, 48))
    values += random.normal(size=values.shape) + fixed.normal(size=48)
    values /= np.linalg.norm(values, axis=1, keepdims=True)
    return prepend_dense(values, 3.0 * values,
                         draw_fields(random, [12, 200, 5000, 100_000] * 2, row_count))


def draw_histories(_: np.random.Generator, random: np.random.Generator, row_count: int) -> Rows:
    """12 categorical fields, and up to 30 earlier items with their visit counts as values."""
    fields = draw_fields(random, [4, 50, 2000, 50_000] * 3, row_count)
    shape = (row_count, 30)
    lengths = draw_zipf(random, shape[1] + 1, (row_count, 1))
    counts = random.geometric(0.5, shape) * (np.arange(shape[1]) < lengths)
    return Rows(np.hstack([fields.indexes, 200_000 + draw_zipf(random, 50_000, shape)]),
                np.hstack([fields.values, counts]), np.hstack([fields.values, np.log1p(counts)]))


def draw_log_counts(fixed: np.random.Generator, random: np.random.Generator,
                    row_count: int) -> Rows:
    """log(1 + count) of 13 counts that share an activity level, and 26 categorical fields."""
    activity = random.normal(size=(row_count, 1)) + fixed.normal(1, 1.5, 13)
    values = np.log1p(random.poisson(np.exp(activity + random.normal(size=activity.shape))))
    return prepend_dense(values, values, draw_fields(random, [20, 30_000] * 13, row_count))


def draw_prices(fixed: np.random.Generator, random: np.random.Generator, row_count: int) -> Rows:
    """8 categorical fields, and up to 10 of 300 products with their varying prices as values."""
    fields = draw_fields(random, [7, 100, 3000, 50_000] * 2, row_count)
    shape = (row_count, 10)
    products = draw_zipf(random, 300, shape)
    is_present = np.arange(shape[1]) < random.integers(shape[1] + 1, size=(row_count, 1))
    price_ratios = random.lognormal(0, 0.3, shape) * is_present
    prices = fixed.lognormal(3, 1.5, 300)[products] * price_ratios
    return Rows(np.hstack([fields.indexes, 200_000 + products]), np.hstack([fields.values, prices]),
                np.hstack([fields.values, price_ratios]))


ROW_SAMPLERS: dict[str, RowSampler] = {
    "dense": draw_dense, "correlated": draw_correlated, "mixed_scales": draw_mixed_scales,
    "many_fields": draw_many_fields, "few_fields": draw_few_fields, "unit_norm": draw_unit_norm,
    "documents": draw_documents, "embeddings": draw_embeddings, "histories": draw_histories,
    "log_counts": draw_log_counts, "prices": draw_prices,
}
MAX_INDEX = 1_000_000


def format_digits(numbers: Integers, digit_count: int) -> NDArray[np.uint8]:
    """Appends an axis of ASCII digits."""
    powers = 10 ** np.arange(digit_count - 1, -1, -1, dtype=np.int32)
    return (numbers.astype(np.int32)[..., None] // powers % 10 + ord("0")).astype(np.uint8)


def format_rows(labels: NDArray[np.bool_], rows: Rows) -> bytes:
    """Formats each value as DDDe-D or DDDe+D. Bytes that are set to 0 are dropped."""
    def repeat(text: str, is_present: NDArray[np.bool_] | bool = True) -> NDArray[np.uint8]:
        return (np.broadcast_to(is_present, rows.values.shape) * np.uint8(ord(text)))[..., None]

    magnitudes = np.maximum(np.abs(rows.values), 1e-6)
    exponents = np.floor(np.log10(magnitudes)).astype(np.int64) + 1 - SIGNIFICANT_DIGIT_COUNT
    significands = np.minimum(np.rint(magnitudes / 10.0 ** exponents).astype(np.int64),
                              10 ** SIGNIFICANT_DIGIT_COUNT - 1)
    value_text = np.concatenate([
        repeat("-", rows.values < 0), format_digits(significands, SIGNIFICANT_DIGIT_COUNT),
        repeat("e"), repeat("-", exponents < 0), format_digits(np.abs(exponents), 1)], axis=-1)
    value_text[rows.values == 1] = [ord("1")] + [0] * (value_text.shape[-1] - 1)
    index_text = format_digits(rows.indexes + 1, len(str(rows.indexes.max() + 1)))
    slots = np.concatenate([repeat(" "), index_text, repeat(":"), value_text], axis=-1)
    slots[rows.values == 0] = 0
    return b"".join(b"%d%b\n" % (label, row.tobytes().replace(b"\0", b""))
                    for label, row in zip(labels, slots))


class PlantedDataset:
    """Rows of one kind, and a logistic model whose logit has the given standard deviation."""

    def __init__(self, kind: str, seed: int, click_rate: float = 0.25, pairwise: float = 0,
                 logit_stddev: float = 1.3) -> None:
        """pairwise is the fraction of the logit's variance that comes from pairwise terms."""
        self.kind = kind
        self.seed = seed
        self.parameters = np.random.default_rng([seed, 0]).normal(
            size=(1 + PLANTED_RANK, MAX_INDEX))
        terms = self.compute_terms(self.draw_rows(np.random.default_rng([seed, 1]), 30_000))
        self.scales = logit_stddev * np.sqrt([1 - pairwise, pairwise]) / terms.std(axis=1)
        logits = self.scales @ terms
        biases = np.linspace(-12, 12, 481) - logits.mean()
        rates = [np.mean(1 / (1 + np.exp(-logits - bias))) for bias in biases]
        self.bias = np.interp(click_rate, rates, biases)

    def draw_rows(self, random: np.random.Generator, row_count: int) -> Rows:
        return ROW_SAMPLERS[self.kind](np.random.default_rng([self.seed, 2]), random, row_count)

    def compute_terms(self, rows: Rows) -> Floats:
        """Returns each row's linear and pairwise term, with shape (2, rows)."""
        products = self.parameters[:, rows.indexes] * rows.planted_values
        sums = products.sum(axis=2)
        pairs = sums[1:] ** 2 - (products[1:] ** 2).sum(axis=2)
        return np.stack([sums[0], pairs.sum(axis=0)])

    def generate_chunks(self, row_count: int, is_held_out: bool) -> Iterator[bytes]:
        random = np.random.default_rng([self.seed, 3, is_held_out])
        for first_row in range(0, row_count, CHUNK_ROW_COUNT):
            rows = self.draw_rows(random, min(CHUNK_ROW_COUNT, row_count - first_row))
            logits = self.scales @ self.compute_terms(rows) + self.bias
            yield format_rows(random.logistic(size=len(logits)) < logits, rows)
