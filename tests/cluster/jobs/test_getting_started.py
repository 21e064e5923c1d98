"""The commands of docs/getting-started.md give the results that it shows."""

import json
import os
import re

import pytest

from harness import REPOSITORY_DIRECTORY, SPOTPS_BINARY


def test_commands_give_the_documented_losses(tmp_path, start_process):
    page = (REPOSITORY_DIRECTORY / "docs" / "getting-started.md").read_text()
    script = "".join(re.findall(r"^```sh\n(.*?)^```", page, flags=re.DOTALL | re.MULTILINE))
    start_process(["env", "--chdir", tmp_path, "bash", "-ec", script],
                  {"PATH": f"{SPOTPS_BINARY.parent}:{os.environ['PATH']}"}).wait_for_success(500)

    losses = [json.loads((tmp_path / name / "report.json").read_text())["validation_log_loss"]
              for name in ("monday", "tuesday", "deep")]
    expected_losses = [float(text) for text in re.findall(r"Validation log-loss ([\d.]+)", page)]
    assert losses[:2] == pytest.approx(expected_losses[:2], rel=0.002)
    # The deep model's loss varies between runs, as the page says.
    assert losses == sorted(losses, reverse=True)
    assert len((tmp_path / "predictions.txt").read_text().split()) == 200_000
