"""Inputs on which default jobs miss the targets of docs/quality.md.

A job of 800,000 rows is sequential, so its result is the same in every run.
"""

import json
import os
import subprocess

import numpy as np
import pytest

import spotps
from harness import SPOTPS_BINARY
from planted_clicks import FinishedJob

CLICK_FARM = "ad_log=1,click_farm=1,click_rate=0.015"


def compare_with_reference(directory, model, parameters, reference_setting, row_count=800_000):
    """Returns the share of the reference's gain that the job keeps, and the ratio of their mean
    predictions. reference_setting is the best of a grid."""
    data = f"synthetic:rows={row_count},{parameters}"
    held_out = f"{data},held_out=1,rows=50000,soft_labels=1"
    reference = json.loads(subprocess.check_output(
        [SPOTPS_BINARY.with_name("sequential_reference"), "--model", model, "--data", data,
         "--validation", held_out, "--max-keys", "4000000", "--setting", reference_setting]))
    predictions = FinishedJob(directory / "out", "--model", model,
                              "--data", data).predict_rows(held_out)
    labels = np.concatenate([rows.labels for rows in spotps.read_examples(held_out)])
    loss = -np.mean(labels * np.log(predictions) + (1 - labels) * np.log1p(-predictions))
    return ((reference["base_loss"] - loss) / (reference["base_loss"] - reference["loss"]),
            predictions.mean() / reference["mean_prediction"])


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the searched initial accumulator shifts the predicted clicks")
def test_predicted_clicks_on_a_drifting_log_are_near_the_sequential_ones(tmp_path):
    _, ratio = compare_with_reference(tmp_path, "lr", f"seed=5,{CLICK_FARM}", "0.1,1")
    assert ratio == pytest.approx(1, abs=0.03)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the sample's best rate is not the best for the next hour")
def test_lr_keeps_the_sequential_gain_on_a_drifting_log_with_rare_clicks(tmp_path):
    kept_share, _ = compare_with_reference(tmp_path, "lr", f"seed=4,{CLICK_FARM}", "0.1,1")
    assert kept_share >= 0.98


@pytest.mark.parametrize("row_count", [800_000, 900_000])
def test_fm_keeps_the_sequential_gain_on_pairwise_signal(tmp_path, row_count):
    kept_share, _ = compare_with_reference(tmp_path, "fm", "seed=1,interactions=1,click_rate=0.03",
                                           "0.05,1,0.06,16,0.01,0", row_count)
    assert kept_share >= 0.98


@pytest.mark.xfail(strict=False, raises=AssertionError,
                   reason="journal/bugs/known-K17-fm-misses-its-targets.md")
@pytest.mark.skipif(not os.environ.get("SPOTPS_LONG_TESTS"), reason="trains twice on 1.5M rows")
def test_fm_keeps_the_sequential_gain_on_a_drifting_log(tmp_path):
    kept_share, _ = compare_with_reference(tmp_path, "fm", f"seed=3,{CLICK_FARM},pairwise=1",
                                           "0.05,1,0.06,16,0.01,0", 1_500_000)
    assert kept_share >= 0.98
