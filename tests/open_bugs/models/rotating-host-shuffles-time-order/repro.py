"""Run from the root of a built checkout. --control omits the trigger."""
import subprocess
import sys
import tempfile
import numpy as np

IS_CONTROL = "--control" in sys.argv


def draw_rows(row_count, seed, bias=-2):
    generator, effects = np.random.default_rng(seed), np.random.default_rng(1000)
    rows, scores = {}, np.zeros(row_count) + bias
    for index, count in enumerate((30, 300, 12, 8)):
        shares = 1 / np.arange(1, count + 1)
        shares /= shares.sum()
        values, weights = generator.choice(count, row_count, p=shares), effects.normal(
            0, 0.6, count
        )
        scores = scores + (weights - weights @ shares)[values]
        rows[f"c{index}"] = values
    return {"label": (generator.random(row_count) < 1 / (1 + np.exp(-scores))).astype(int)} | rows


def write_csv(path, rows):
    columns = [np.asarray(values).astype(str) for values in rows.values()]
    with open(path, "w") as file:
        file.write(",".join(rows) + "\n" + "\n".join(map(",".join, zip(*columns))) + "\n")
    return path


def run_spotps(*arguments):
    return subprocess.run(
        ["build/spotps", *arguments], capture_output=True, text=True, check=True, timeout=300
    ).stdout


def train_network(directory, rows):
    run_spotps(
        "train",
        "--model=dcn",
        "--hidden-units=32,16",
        "--workers=1",
        "--output",
        directory + "/out",
        "--data",
        write_csv(directory + "/data.csv", rows),
    )


def predict_rows(directory, rows):
    return np.array(
        run_spotps(
            "predict",
            "--model",
            directory + "/out/model",
            "--data",
            write_csv(directory + "/later.csv", rows),
        ).split(),
        float,
    )


with tempfile.TemporaryDirectory() as directory:
    indexes = np.arange(100000)
    train_network(
        directory,
        draw_rows(100000, 1, -2 + 0.7 * (indexes >= 75000))
        | {"host": np.where((indexes < 40000) & (not IS_CONTROL), "a", "b")},
    )
    rows = draw_rows(30000, 2, -1.3) | {"host": ["b"] * 30000}
    ratio = predict_rows(directory, rows).mean() / rows["label"].mean()
has_bug = abs(ratio - 1) > 0.1
print("BUG" if has_bug else "OK", f"predicted over actual later clicks is {ratio:.2f}")
sys.exit(int(has_bug))
