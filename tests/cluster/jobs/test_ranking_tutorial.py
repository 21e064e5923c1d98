"""The commands and programs of docs/ranking.md give two served models with two tasks."""

import json
import os
import re
import shutil
import sys
from pathlib import Path

import numpy as np
import pytest
import yaml

from harness import REPOSITORY_DIRECTORY, SPOTPS_BINARY
from parquet_files import find_pyarrow_directory

PAGE = (REPOSITORY_DIRECTORY / "docs" / "ranking.md").read_text()


def list_blocks(language):
    return re.findall(rf"^```{language}\n(.*?)^```", PAGE, flags=re.DOTALL | re.MULTILINE)


def test_tutorial_serves_both_models_after_two_nights(tmp_path, start_process, monkeypatch):
    pytest.importorskip("torch")
    directory = shutil.copytree(REPOSITORY_DIRECTORY / "examples" / "ranking", tmp_path / "work")
    assert yaml.safe_load(list_blocks("yaml")[0]) == yaml.safe_load(
        (directory / "schema.yaml").read_text())

    def start_script(script, python_directory):
        return start_process(["env", "--chdir", directory, "bash", "-ec", script],
                             {"PATH": f"{SPOTPS_BINARY.parent}:{python_directory}:"
                                      + os.environ["PATH"]})

    log_script, *training_scripts = list_blocks("sh")
    start_script(log_script, find_pyarrow_directory()).wait_for_success()
    for process in [start_script(script, Path(sys.executable).parent)
                    for script in training_scripts]:
        process.wait_for_success(300)

    click_losses = {}
    for name in ("dcn", "ranker"):
        labels = json.loads((directory / name / "2" / "report.json").read_text())[
            "validation_labels"]
        assert list(labels) == ["click", "conversion"]
        # Without the history, dcn has an AUC of 0.58 for clicks.
        assert labels["click"]["auc"] > 0.72 and labels["conversion"]["auc"] > 0.68
        assert all("init_model_loss" in figures for figures in labels.values())
        click_losses[name] = labels["click"]["log_loss"]
    assert click_losses["ranker"] < click_losses["dcn"]  # Only it sees the order.
    lines = (directory / "scores.tsv").read_text().splitlines()
    assert len(lines) == 10_000 and re.fullmatch(r"heldout-2-0\t0\.\d+\t0\.\d+", lines[0])

    monkeypatch.chdir(directory)
    monkeypatch.syspath_prepend(directory)
    variables = {}
    exec("\n".join(list_blocks("python")), variables)
    # The history's items are of the genre 1.
    for scores in (variables["probabilities"], variables["logits"]):
        assert scores.shape == (80, 2)
        assert np.argmax(scores[:, 0].reshape(20, 4).mean(axis=0)) == 1
