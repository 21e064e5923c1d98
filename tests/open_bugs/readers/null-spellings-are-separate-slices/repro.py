"""--slice-by and --keep-columns do not treat the documented spellings of a null as one."""

import json
import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from harness import IS_CONTROL, run_scenario  # noqa: E402


def write_clicks(path, seed, row_count=20000):
    """Writes CSV rows whose label depends on the columns site, ad and geo."""
    generator = np.random.default_rng(seed)
    effects = np.random.default_rng(0).normal(size=(3, 30))
    values = generator.integers(0, 30, (row_count, 3))
    logits = sum(effects[index][values[:, index]] for index in range(3)) - 1
    labels = generator.random(row_count) < 1 / (1 + np.exp(-logits))
    path.write_text(
        "click,site,ad,geo\n"
        + "".join(
            f"{int(label)},s{site},a{ad},g{geo}\n" for label, (site, ad, geo) in zip(labels, values)
        )
    )
    return path


def check_scenario(scenario):
    model = scenario.train_model("first", "--data", write_clicks(scenario.directory / "1.csv", 1))
    path = scenario.directory / "nulls.csv"
    nulls = ["", "", "", ""] if IS_CONTROL else ["", "\\N", "NULL", "NaN"]
    path.write_text("click,site,ad,geo\n" + "".join(f"1,s1,a1,{null}\n" for null in nulls))
    options = ["--model", model, "--data", path]
    slices = list(
        json.loads(
            scenario.capture_command("evaluate", "--json", *options, "--slice-by", "geo").stdout
        )["slices"]
    )
    lines = scenario.capture_command(
        "predict", *options, "--keep-columns", "geo"
    ).stdout.splitlines()
    cells = [line.split("\t")[0] for line in lines]
    if slices != [""] or any(cells):
        return f"four nulls give the slices {slices} and the kept cells {cells}"


run_scenario(check_scenario)
