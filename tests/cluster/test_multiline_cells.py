"""Valid quoted cells with newlines are not mistaken for joined rows."""

import csv
import json


def test_indented_json_cell_is_one_row(tmp_path, start_train):
    with (tmp_path / "rows.csv").open("w") as file:
        writer = csv.writer(file)
        writer.writerow(["payload", "label"])
        for label in [0, 1] * 500:
            writer.writerow([json.dumps({"a": label, "b": 1, "c": 2, "d": 3}, indent=1), label])
    train = start_train("--data", tmp_path / "rows.csv", "--workers", 1)
    train.wait_for_success()
    assert json.loads((train.output_directory / "report.json").read_text())["example_count"] == 1000
