"""The quality matrix: inputs and limits."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from benchmarks.quality.datasets import ROW_SAMPLERS, PlantedDataset
from benchmarks.quality.logs import (HOURS_PER_DAY, downsample_non_clicks, generate_drifting_chunks,
                                     generate_noisy_chunks, generate_synthetic_lines, write_chunks,
                                     write_zstd_files)

HELD_OUT_ROW_COUNT = 500_000
HELD_OUT_FILE_ROW_COUNT = 200_000
CLICK_MODELS = ("lr", "fm")
# Every factorization machine on synthetic input has planted pairwise terms.
MODEL_PARAMETERS: dict[str, list[str]] = {
    "lr": [], "fm": ["pairwise=1", "max_cardinality=200000"], "mf": ["ratings=1"]}


@dataclass(frozen=True)
class Inputs:
    """Locations for --data."""

    training: str
    held_out: str
    initial: str | None = None  # Of the earlier run of a warm start.
    reference_training: str | None = None  # If the reference reads another order.
    pilot: "Inputs | None" = None  # Fewer rows, whose best setting starts the reference's search.


@dataclass(frozen=True)
class Case:
    suite: str
    model: str
    input_name: str
    prepare_inputs: Callable[[Path], Inputs]  # Takes a directory for the files that it writes.
    max_excess_percent: float | None = 0.5  # None: only the suite's mean against Vowpal Wabbit.
    checks_calibration: bool = False

    def get_name(self) -> str:
        return f"{self.model} {self.input_name}"


def make_synthetic_case(suite: str, model: str, row_count: int, parameters: str,
                        initial_row_count: int = 0) -> Case:
    """Held-out clicks are labelled with their true probabilities, which removes most sampling
    noise. The reference reads label-sorted data in shuffled order, which is the harder target.
    """
    def make_location(*extras: str, omitted: tuple[str, ...] = ()) -> str:
        kept = [text for text in parameters.split(",") if not text.startswith(omitted)]
        return "synthetic:" + ",".join([*kept, *MODEL_PARAMETERS[model], *extras])

    labels = [] if model == "mf" else ["soft_labels=1"]
    initial = make_location(f"rows={initial_row_count}", "first_row=1e12", omitted=("drift",))
    inputs = Inputs(make_location(f"rows={row_count}"),
                    make_location(f"rows={HELD_OUT_ROW_COUNT}", "held_out=1", *labels),
                    initial if initial_row_count else None,
                    make_location(f"rows={row_count}", omitted=("sorted_by_label",)))
    warm_start = f" after {initial_row_count:,}" if initial_row_count else ""
    return Case(suite, model, f"{row_count:,} rows{warm_start} {parameters}", lambda _: inputs)


def write_planted_files(make_dataset: Callable[[], PlantedDataset], row_count: int,
                        directory: Path) -> Inputs:
    dataset = make_dataset()
    return Inputs(write_chunks(directory / "train.libsvm",
                               dataset.generate_chunks(row_count, False)),
                  write_chunks(directory / "test.libsvm",
                               dataset.generate_chunks(HELD_OUT_FILE_ROW_COUNT, True)))


def write_drifting_files(seed: int, row_count: int, is_warm: bool, directory: Path) -> Inputs:
    """The job trains on 23 hours, after the previous day if is_warm. The last hour is held out."""
    def write_period(name: str, first_hour: int, hour_count: int, count: int) -> str:
        return write_chunks(directory / f"{name}.libsvm", generate_drifting_chunks(
            seed, first_hour / HOURS_PER_DAY, hour_count / HOURS_PER_DAY, count))

    return Inputs(write_period("train", 24, 23, row_count),
                  write_period("test", 47, 1, HELD_OUT_FILE_ROW_COUNT),
                  write_period("initial", 0, 24, row_count) if is_warm else None)


def write_noisy_files(seed: int, row_count: int, directory: Path) -> Inputs:
    return Inputs(write_chunks(directory / "train.libsvm",
                               generate_noisy_chunks(seed, row_count, False)),
                  write_chunks(directory / "test.libsvm",
                               generate_noisy_chunks(seed, HELD_OUT_FILE_ROW_COUNT, True)))


def list_synthetic_cases(seed: int) -> list[Case]:
    variants = ["click_rate=0.25", "click_rate=0.03", "duplicate_fields=26",
                "duplicate_fields=10,click_rate=0.03", "drift=0.8", "cluster_run_length=20000",
                "sorted_by_label=1", "sorted_by_label=1,click_rate=0.03", "real_values=1",
                "uneven_lengths=1"]
    sizes = [(10_000_000, variant, 0) for variant in variants] + [
        (3_000_000, "drift=1", 10_000_000), (3_000_000, "drift=0", 10_000_000),
        (4_000_000, "drift=0.7", 60_000_000)]
    cases = [make_synthetic_case("synthetic", model, row_count // divisor,
                                 f"seed={seed},{variant}", initial_row_count // divisor)
             for model, divisor in (("lr", 1), ("fm", 2))
             for row_count, variant, initial_row_count in sizes]
    return cases + list_plain_cases("synthetic", 100_000, [seed])


def list_plain_cases(suite: str, row_count: int, seeds: list[int]) -> list[Case]:
    return [make_synthetic_case(suite, model, row_count, f"seed={seed},click_rate={rate}")
            for model in CLICK_MODELS for rate in (0.03, 0.25) for seed in seeds]


def list_planted_cases(seed: int) -> list[Case]:
    row_counts = {"dense": 500_000, "correlated": 500_000, "mixed_scales": 500_000,
                  "many_fields": 300_000, "few_fields": 2_000_000, "prices": 2_000_000,
                  "histories": 2_000_000}
    click_rates = {"prices": 0.1, "embeddings": 0.1, "histories": 0.03}
    return [Case("planted", model, f"{kind} seed={seed}", partial(
        write_planted_files,
        partial(PlantedDataset, kind, seed, click_rates.get(kind, 0.25),
                pairwise=0.5 if model == "fm" else 0,
                logit_stddev=2.5 if kind == "documents" else 1.3),
        row_counts.get(kind, 1_000_000))) for model in CLICK_MODELS for kind in ROW_SAMPLERS]


def list_log_cases(seed: int) -> list[Case]:
    drifting = [Case("drift", model,
                     f"drift {row_count:,} rows {'warm' if is_warm else 'cold'} seed={seed}",
                     partial(write_drifting_files, seed, row_count, is_warm),
                     checks_calibration=True)
                for model in CLICK_MODELS for row_count in (1_000_000, 10_000_000)
                for is_warm in (False, True)]
    return drifting + [Case("noise", model, f"rare noise {row_count:,} rows seed={seed}",
                            partial(write_noisy_files, seed, row_count))
                       for model in CLICK_MODELS for row_count in (200_000, 2_000_000)]


def make_delay_case(model: str, parameters: str, row_count: int, is_warm: bool) -> Case:
    """A warm start follows a run of the same size, for an ad log on the previous day."""
    has_days = "ad_log" in parameters
    location = f"synthetic:{parameters}" + ",day=1" * has_days
    initial = f"synthetic:{parameters},rows={row_count},first_row=1e12"
    inputs = Inputs(f"{location},rows={row_count}",
                    f"{location},rows={HELD_OUT_ROW_COUNT},held_out=1,soft_labels=1",
                    initial if is_warm else None)
    if row_count >= 10_000_000:
        pilot_case = make_delay_case(model, parameters, row_count // 8, is_warm)
        inputs = replace(inputs, pilot=pilot_case.prepare_inputs(Path()))
    return Case("delay" if row_count < 100_000_000 else "large", model,
                f"{parameters} {row_count // 1_000_000}M {'warm' if is_warm else 'cold'}",
                lambda _: inputs, 0.2 if row_count >= 25_000_000 else 0.5, checks_calibration=True)


def list_delay_cases(seed: int) -> list[Case]:
    """Inputs on which delay costs the most, and that of benchmarks/main_job."""
    logs = [f"ad_log=1,click_rate=0.05,seed={seed}", f"interactions=1,click_rate=0.2,seed={seed}"]
    click_farm = f"ad_log=1,click_farm=1,click_rate=0.015,seed={seed}"
    return [*(make_delay_case(model, parameters, row_count, is_warm)
              for row_count in (2_000_000, 10_000_000, 25_000_000, 200_000_000)
              for model in CLICK_MODELS for parameters in logs for is_warm in (False, True)),
            *(make_delay_case(model, click_farm, 3_000_000, False) for model in CLICK_MODELS),
            make_delay_case("lr", f"click_rate=0.25,seed={seed}", 25_000_000, False)]


def make_held_out_location(location: str) -> str:
    return f"{location},rows={HELD_OUT_ROW_COUNT},held_out=1,soft_labels=1"


def make_hourly_case(model: str, seed: int, rows_per_hour: int) -> Case:
    """One zstd file for each hour. Its splits are long, so they commit out of order."""
    location = f"synthetic:ad_log=1,day=3,click_rate=0.035,seed={seed}"
    row_count = (HOURS_PER_DAY - 1) * rows_per_hour
    training = f"{location},rows={row_count}"

    def write_inputs(directory: Path) -> Inputs:
        lines = generate_synthetic_lines(training)
        return Inputs(write_zstd_files(directory / "train", lines, rows_per_hour),
                      make_held_out_location(location), reference_training=training)

    return Case("hourly", model, f"hourly files {row_count:,} rows seed={seed}", write_inputs,
                checks_calibration=True)


def make_weight_case(model: str, seed: int) -> Case:
    """Row weights compensate for downsampled non-clicks. The held-out rows are not sampled."""
    location = ",".join([f"synthetic:click_rate=0.1,seed={seed}", *MODEL_PARAMETERS[model]])

    def write_inputs(directory: Path) -> Inputs:
        lines = downsample_non_clicks(seed, generate_synthetic_lines(f"{location},rows=4e6"))
        return Inputs(write_chunks(directory / "train.libsvm", lines),
                      make_held_out_location(location))

    return Case("weights", model, f"downsampled non-clicks seed={seed}", write_inputs,
                checks_calibration=True)


def list_stress_cases(seed: int) -> list[Case]:
    """Inputs on which too little damping diverges. The reference reads only their first 1%."""
    def make_case(model: str, parameters: str) -> Case:
        location = f"synthetic:seed={seed},pairwise=1,{parameters}"
        inputs = Inputs(f"{location},rows=1e9",
                        f"{location},rows={HELD_OUT_ROW_COUNT},held_out=1,soft_labels=1",
                        reference_training=f"{location},rows=1e7")
        return Case("stress", model, f"{parameters},seed={seed} 1e9 rows", lambda _: inputs)

    return [make_case(model, parameters) for model in CLICK_MODELS
            for parameters in ("max_cardinality=8", "max_cardinality=8,duplicate_fields=26",
                               "max_cardinality=2000,duplicate_fields=26")]


def list_real_cases(data_directory: Path) -> list[Case]:
    """Each subdirectory has files train*.EXTENSION and test.EXTENSION. A CSV file whose header ends
    with "rating" is for mf.
    """
    def locate_inputs(path: Path, _: Path) -> Inputs:
        return Inputs(str(path), str(path.with_stem("test")))

    cases = []
    for path in sorted(data_directory.glob("*/train*.*")):
        with path.open() as file:
            models = ["mf"] if file.readline().strip().endswith("rating") else CLICK_MODELS
        cases += [Case("real", model, f"{path.parent.name}/{path.stem}",
                       partial(locate_inputs, path), 1 if model == "mf" else 0.5)
                  for model in models]
    return cases


def list_cases(seed: int, data_directory: Path | None) -> list[Case]:
    ratings = [make_synthetic_case("mf", "mf", row_count, f"seed={seed},{parameters}")
               for row_count, parameters in ((1_000_000, "rank=8"),
                                             (1_000_000, "noise=0.25,rank=4"),
                                             (2_000_000, "noise=1,rank=12,users=5000"))]
    small = [case for row_count in (2000, 20_000)
             for case in list_plain_cases("small", row_count, [seed, seed + 1, seed + 2])]
    return [*(list_real_cases(data_directory) if data_directory else []),
            *list_log_cases(seed), *list_synthetic_cases(seed), *list_planted_cases(seed),
            *(replace(case, max_excess_percent=1) for case in ratings),
            *(replace(case, max_excess_percent=None) for case in small),
            *(replace(case, max_excess_percent=0.2)
              for case in list_plain_cases("large", 100_000_000, [seed])),
            *list_delay_cases(seed),
            make_hourly_case("lr", seed, 435_000), make_hourly_case("fm", seed, 220_000),
            *(make_weight_case(model, seed) for model in CLICK_MODELS), *list_stress_cases(seed)]
