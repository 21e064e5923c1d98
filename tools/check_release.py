#!/usr/bin/python3
"""Checks this build against a built checkout of an earlier release.

The release's options, documented Python names, report fields, examples, models, binary input and
unfinished jobs must still work. A removed name passes only if a later upgrade step mentions it.
Requires `make build` in both checkouts, and python3-torch.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

REPOSITORY = Path(__file__).resolve().parents[1]
COMMAND_TIMEOUT_SECONDS = 900
LIST_PYTHON_NAMES = """
import inspect, spotps, spotps.torch
def print_names(prefix, value):
    print(prefix)
    if inspect.isfunction(value):
        print(*(f"{prefix}.{name}" for name in inspect.signature(value).parameters))
    for subclass, base in zip(value.__mro__, value.__mro__[1:]) if inspect.isclass(value) else []:
        if "**" not in str(inspect.signature(subclass.__init__)):
            break
        print_names(f"{prefix}.__init__", base.__init__)  # It receives the other keywords.
    for name in dir(value) if inspect.isclass(value) else []:
        if not name.startswith("_") or name == "__init__":
            print_names(f"{prefix}.{name}", getattr(value, name))
for module in [spotps, spotps.torch]:
    for name, value in vars(module).items():
        if not name.startswith("_") and getattr(value, "__module__", "").startswith("spotps"):
            print_names(name, value)
"""
COUNTING_JOB = "--model custom --table counts:int64:1:add --partitions 8 --clocks 100"


def run_command(checkout: Path, *command: object) -> str:
    result = subprocess.run([str(word) for word in command], capture_output=True, text=True,
                            env={**os.environ, "PYTHONPATH": str(checkout / "build" / "python")},
                            timeout=COMMAND_TIMEOUT_SECONDS, check=False)
    assert result.returncode == 0, \
        f"{' '.join(result.args)} returned {result.returncode}:\n{result.stderr[-2000:]}"
    return result.stdout


def run_spotps(checkout: Path, arguments: str, *unsplit_arguments: object) -> str:
    return run_command(checkout, checkout / "build/spotps", *arguments.split(), *unsplit_arguments)


def export_rows(checkout: Path, output_directory: str) -> list[str]:
    return sorted(run_spotps(checkout, f"export --model {output_directory}/model").splitlines())


def check_removed_names(release: Path, removed_names: set[str]) -> None:
    version = run_spotps(release, "--version").split()[-1]
    later_releases = (REPOSITORY / "CHANGELOG.md").read_text().partition(f"\n## {version}")[0]
    steps = "".join(re.findall(r"### Upgrade steps\n(.*?)\n### ", later_releases, re.DOTALL))
    mentioned_names = set(re.findall(r"[\w-]+", " ".join(re.findall(r"`([^`]*)`", steps))))
    names = sorted(name for name in removed_names if name.split(".")[-1] not in mentioned_names)
    assert not names, f"removed without an upgrade step: {', '.join(names)}"


def list_options(checkout: Path) -> set[str]:
    commands = re.findall(r"^  ([a-z][\w-]+) ", run_spotps(checkout, "--help"), re.MULTILINE)
    return {f"{command}.{option}" for command in commands for option in re.findall(
        r"^  (?:-\w,)?(--[\w-]+)", run_spotps(checkout, f"{command} --help"), re.MULTILINE)}


def check_options(release: Path) -> None:
    check_removed_names(release, list_options(release) - list_options(REPOSITORY))


def check_python_names(release: Path) -> None:
    old_names, names = (set(run_command(checkout, sys.executable, "-c", LIST_PYTHON_NAMES).split())
                        for checkout in [release, REPOSITORY])
    manual = (release / "docs/python-api.md").read_text()
    documented_names = {"__init__", *re.findall(r"\w+", manual)}
    check_removed_names(release, {name for name in old_names - names
                                  if documented_names.issuperset(name.split("."))})


def check_models(release: Path) -> None:
    """Each model has the same rows and predictions, and a warm start continues from it."""
    for model, generator_options in [("lr", "--format criteo"), ("fm", "--format csv"),
                                     ("mf", "--ratings")]:
        data = f"{model}.txt"
        run_spotps(release, f"generate --rows 200000 {generator_options} --output {data}")
        job = f"train --model {model} --data {data} --validation {data}"
        run_spotps(release, f"{job} --output {model}")
        assert export_rows(release, model) == export_rows(REPOSITORY, model), f"{model}: other rows"
        expected, actual = (
            np.array(run_spotps(checkout, f"predict --model {model}/model --data {data}").split(),
                     dtype=float) for checkout in [release, REPOSITORY])
        np.testing.assert_allclose(actual, expected, atol=1e-5, err_msg=model)
        run_spotps(REPOSITORY, f"{job} --init-model {model}/model --admission-count 3 "
                               f"--expiry-runs 14 --output {model}-warm")
        old_report, report = (json.loads(Path(directory, "report.json").read_text())
                              for directory in [model, f"{model}-warm"])
        check_removed_names(release, old_report.keys() - report.keys())


def check_binary_input(release: Path) -> None:
    for text_format in ["criteo", "csv", "libsvm"]:
        data = f"{text_format}.txt"
        run_spotps(release, f"generate --rows 20000 --format {text_format} --output {data}")
        run_spotps(release, f"convert --data {data} --output {data}.bin")
        run_spotps(release, f"train --model integer --data {data} --output {data}.old")
        run_spotps(REPOSITORY, f"train --model integer --data {data}.bin --output {data}.new")
        assert export_rows(release, f"{data}.old") == export_rows(REPOSITORY, f"{data}.new"), \
            f"{text_format}: other feature counts"


def check_unfinished_job(release: Path) -> None:
    """Kills the release's job during training. This build must apply each remaining row once."""
    run_spotps(release, "generate --rows 200000 --output clicks.tsv")
    job = "train --model integer --data clicks.tsv --workers 4 --unit-size 500"
    run_spotps(release, f"{job} --output expected")
    job += " --compute-time-ms 100 --output out"
    with subprocess.Popen([release / "build/spotps", *job.split()], stdout=subprocess.DEVNULL,
                          stderr=subprocess.DEVNULL) as train:
        try:
            while count_committed_units(release) < 100:
                assert train.poll() is None, f"train exited with {train.returncode} before the kill"
                time.sleep(0.1)
        finally:
            train.send_signal(signal.SIGKILL)
    while count_committed_units(release) > 0:
        time.sleep(0.1)
    run_spotps(REPOSITORY, job)
    assert 0 < json.loads(Path("out/report.json").read_text())["resumed_example_count"] < 200000
    assert export_rows(REPOSITORY, "out") == export_rows(release, "expected"), "other counts"


def count_committed_units(release: Path) -> int:
    """Returns 0 unless the cluster of the output directory `out` answers."""
    try:
        coordinators = json.loads(Path("out/cluster.json").read_text())["coordinators"]
        status = json.loads(run_spotps(release, f"status --json --coordinators {coordinators}"))
    except (AssertionError, FileNotFoundError):
        return 0
    return int(status.get("committed_unit_count", 0))


def check_python_examples(release: Path) -> None:
    run_spotps(REPOSITORY, f"train {COUNTING_JOB} --output counts --worker-command",
               f"{sys.executable} {release}/examples/counting_worker.py")
    assert export_rows(REPOSITORY, "counts") == sorted(f"counts\t{key}\t8" for key in range(100))
    run_command(REPOSITORY, sys.executable, release / "examples/deepfm.py", "--output", "deepfm")


def check_cpp_examples(release: Path) -> None:
    prefix = Path("prefix").resolve()
    run_command(REPOSITORY, "cmake", "--install", REPOSITORY / "build", "--prefix", prefix,
                "--component", "client")
    run_command(REPOSITORY, "cmake", "-S", release / "examples/cpp", "-B", "build", "-G", "Ninja",
                f"-DCMAKE_PREFIX_PATH={prefix}")
    run_command(REPOSITORY, "cmake", "--build", "build")
    run_spotps(REPOSITORY,
               f"train {COUNTING_JOB} --worker-command build/counting_worker --output counts")
    assert export_rows(REPOSITORY, "counts") == [f"counts\t{key}\t100" for key in range(8)]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path, help="of the earlier release")
    release = parser.parse_args().checkout.resolve()
    exit_status = 0
    for check in [check_options, check_python_names, check_models, check_binary_input,
                  check_unfinished_job, check_python_examples, check_cpp_examples]:
        with tempfile.TemporaryDirectory(prefix="spotps-release-") as directory:
            os.chdir(directory)
            try:
                check(release)
                print(f"ok {check.__name__}", flush=True)
            except AssertionError as error:
                print(f"FAIL {check.__name__}: {error}", flush=True)
                exit_status = 1
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
