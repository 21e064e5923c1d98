"""The inputs on which the deep model is compared with its reference."""

from dataclasses import dataclass
from pathlib import Path

# For each case's name and each day: the reference's settings and results, and those of fm.
RESULTS_PATH = Path(__file__).with_name("reference_results.json")
DAY_NAMES = ("cold", "warm")
HELD_OUT_ROW_COUNT = 500_000
GENERATORS = {
    "higher-order": "higher_order,max_cardinality=200000",
    "rare-drift": "higher_order,drift=0.5,click_rate=0.03,max_cardinality=200000",
    "ad-log": "higher_order,ad_log,click_farm,click_rate=0.03",
    "bursts": "higher_order,cluster_run_length=20000,click_rate=0.1,max_cardinality=200000"}


@dataclass(frozen=True)
class Case:
    """Two days of rows: day 0 for a cold start, and day 1 for a warm start from its model."""

    generator: str
    row_count: int
    seed: int = 1

    @classmethod
    def parse_name(cls, name: str) -> "Case":
        generator, row_count, seed = name.split(",")
        return cls(generator, int(row_count.removeprefix("rows=")), int(seed.removeprefix("seed=")))

    def get_training_location(self, day: int) -> str:
        return self._make_location(day, f"rows={self.row_count}")

    def get_held_out_location(self, day: int) -> str:
        """The labels are the true probabilities, which removes most sampling noise."""
        return self._make_location(day, f"rows={HELD_OUT_ROW_COUNT},held_out,soft_labels")

    def _make_location(self, day: int, row_parameters: str) -> str:
        parameters = GENERATORS[self.generator]
        position = f"day={day}" if "ad_log" in parameters else f"first_row={day * self.row_count}"
        return f"synthetic:{row_parameters},seed={self.seed},{position},{parameters}"
