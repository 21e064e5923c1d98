"""A Criteo model of the first column `purchase` is warm-started on a night that also has `click`.

--control omits `click`.
"""
import pathlib
import subprocess
import sys
import tempfile

SPOTPS = pathlib.Path("build/spotps").resolve()
NAMES = [*(f"I{index}" for index in range(1, 14)), *(f"C{index}" for index in range(1, 27))]
TRAIN = ["train", "--workers=1", "--servers=2", "--coordinator-count=1"]


def write_rows(path, labels):
    rows = [
        "\t".join(str(index % 2 if label == "click" else int(index % 10 == 1)) for label in labels)
        + f"\t{index % 3}" * 39
        for index in range(3000)
    ]
    path.write_text("\n".join(["\t".join(labels + NAMES), *rows]) + "\n")


with tempfile.TemporaryDirectory() as directory:

    def run_spotps(*arguments, check=True):
        return subprocess.run(
            [SPOTPS, *arguments], cwd=directory, capture_output=True, text=True, check=check
        )

    write_rows(pathlib.Path(directory, "1.tsv"), ["purchase"])
    write_rows(
        pathlib.Path(directory, "2.tsv"),
        ["purchase"] + ([] if "--control" in sys.argv else ["click"]),
    )
    run_spotps(*TRAIN, "--data=1.tsv", "--format=criteo", "--output=first")
    result = run_spotps(
        *TRAIN, "--data=2.tsv", "--init-model=first/model", "--output=second", check=False
    )
    if result.returncode and "label" in result.stderr and "--control" not in sys.argv:
        print("ok: refused")
        sys.exit(0)
    prediction = float(
        run_spotps("predict", "--model=second/model", "--data=1.tsv").stdout.split()[0]
    )
    print(
        "BUG:" if prediction > 0.2 else "ok:",
        f"the warm start predicts {prediction:.2f}; the purchase rate is 0.10",
    )
    sys.exit(int(prediction > 0.2))
