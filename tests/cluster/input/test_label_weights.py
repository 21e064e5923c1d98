"""predict with a model that was trained on LIBSVM rows that start with LABEL:WEIGHT."""

import json
import random

import pytest

import spotps
from harness import run_spotps
from test_input_consistency import train_on_text


def write_rows(path, rows):
    path.write_text("".join(f"{row}\n" for row in rows))
    return path


def train_model(directory, rows, *arguments):
    run_spotps("train", "--data", write_rows(directory / "train.svm", rows), *arguments,
               "--weight-column=label", "--coordinator-count=1", "--servers=2", "--workers=1",
               "--output", directory / "out")

    def predict_rows(rows, *arguments, check=True):
        return run_spotps("predict", "--model", directory / "out/model", *arguments, "--data",
                          write_rows(directory / "score.svm", rows), check=check)
    return predict_rows


def test_click_weights_are_no_features_and_features_are_no_weights(tmp_path):
    features = [f"1:{index % 4 + 1} {2 + index % 2}:0.5" for index in range(2000)]
    labels = [int(index % 4 > 1 and index % 3 > 0) for index in range(2000)]
    predict_rows = train_model(tmp_path, [f"{label}:{4 - 2 * label} {row}"
                                          for label, row in zip(labels, features)])
    expected = predict_rows(f"0 {row}" for row in features).stdout
    for heads in (["0:4", "1"], ["0:4", "1:2"], ["0:4", "0:4"], ["1:3", "1:3"]):
        rows = [f"{heads[label]} {row}" for label, row in zip(labels, features)]
        assert predict_rows(rows, "--weight-column=label").stdout == expected, heads
        assert predict_rows(rows).stdout == expected, heads
    result = predict_rows(features, check=False)
    assert result.returncode != 0 and result.stdout == ""
    assert all(text in result.stderr for text in ['score.svm:1', '"1:1"', "--weight-column label"])
    assert predict_rows(features, "--unlabeled").stdout == expected
    assert predict_rows(["1:3 2:1"], "--weight-column=label").stdout == \
        predict_rows(["2:1"]).stdout == predict_rows(["0 2:1"]).stdout


@pytest.mark.parametrize("other_row, rows", [
    ("0:2 3:1", ["1:0.9 4:1"] * 99 + ["0:1 1:0.9 4:1"]),
    ("0:2 3:1", ["1:0.9 4:1", "0:1 1:0.9 4:1"] * 50),
    ("0:2 0:0.5 3:1", ["0:0.5 3:1", "1:0.9 4:1"] * 50)], ids=["rare", "frequent", "trained"])
def test_first_feature_beside_index_0_is_not_dropped(tmp_path, other_row, rows):
    predict_rows = train_model(tmp_path, ["1:1 1:0.9 4:1", other_row] * 500)
    assert "may be LABEL:WEIGHT" in predict_rows(rows, check=False).stderr


def test_weights_are_detected_if_the_model_lacks_index_0(tmp_path):
    predict_rows = train_model(tmp_path, ["1:1 1:0.9 4:1", "0:2 3:1"] * 500)
    assert predict_rows(["1:1 4:1", "0:2 3:1"]).stdout == predict_rows(["4:1", "3:1"]).stdout


@pytest.mark.parametrize("first_index, density, has_values", [
    (0, 1, True), (0, 0.3, True), (0, 0.3, False), (1, 1, True), (1, 0.3, False), (1000, 1, False)])
def test_held_out_rows_in_the_training_layout_need_no_option(tmp_path, first_index, density,
                                                             has_values):
    generator = random.Random(1)
    features = [" ".join(f"{first_index + offset}:{generator.randint(2, 9) if has_values else 1}"
                         for offset in range(12) if offset == 11 or generator.random() < density)
                for _ in range(1000)]
    rows = [f"{'1:1' if index % 10 == 0 else '0:10'} {row}" for index, row in enumerate(features)]
    predict_rows = train_model(tmp_path, rows[:800])
    # Only dense rows, or a model without the indexes 0 and 1, need no variety of labels.
    for selection in [slice(800, None), *[slice(800, 801), slice(801, 802)] * (density == 1)]:
        assert predict_rows(rows[selection]).stdout == \
            predict_rows(f"0 {row}" for row in features[selection]).stdout


def test_first_token_with_one_reading_needs_no_option(tmp_path):
    predict_rows = train_model(tmp_path, ["1:1 1:0.9 4:1", "0:2 3:1"] * 500)
    for rows, labeled_rows in [(["1:1 4:1", "-1:2 3:1"], ["0 4:1", "0 3:1"]),
                               (["1:1 0:4:1 1:3:1"], ["0 4:1 3:1"]),
                               (["1:1 4:1", "3:1"], ["0 1:1 4:1", "0 3:1"]),
                               (["1:-1 4:1", "1:2"], ["0 1:-1 4:1", "0 1:2"])]:
        assert predict_rows(rows).stdout == predict_rows(labeled_rows).stdout, rows
    assert "--unlabeled requires" in predict_rows(["1 4:1"], "--unlabeled", check=False).stderr


@pytest.mark.parametrize("rating_format", ["{}", "{}.5"])
def test_rating_weights_are_no_features(tmp_path, rating_format):
    pairs = [(index % 20, 20 + index // 20 % 20) for index in range(4000)]
    features = [f"{user}:1 {item}:1" for user, item in pairs]
    rows = [f"{rating_format.format(1 + user % 3 + item % 2)}:{1 + index % 7} {features[index]}"
            for index, (user, item) in enumerate(pairs)]
    predict_rows = train_model(tmp_path, rows, "--model=mf")
    expected = predict_rows(f"0 {row}" for row in features).stdout
    assert predict_rows(rows, "--weight-column=label").stdout == expected
    assert predict_rows(rows).stdout == expected
    examples = spotps.read_examples(write_rows(tmp_path / "score.svm", rows[:100]),
                                    spotps.load_model(tmp_path / "out/model"), has_labels=False)
    assert [key for part in examples for key in part.keys] == \
        [index for pair in pairs[:100] for index in pair]
    assert predict_rows(features).stdout == expected


def test_weights_are_no_features_for_a_model_without_weights(tmp_path):
    model = train_on_text(tmp_path, "1 1:1\n0 2:1\n0 3:1\n" * 500)

    def predict_rows(rows, *arguments):
        return run_spotps("predict", "--model", model, *arguments, "--data",
                          write_rows(tmp_path / "score.svm", rows), check=False)

    assert predict_rows(["1:3 1:1", "0:2 2:1"]).stdout == \
        predict_rows(["1 1:1", "0 2:1"]).stdout != ""
    assert "may be LABEL:WEIGHT" in predict_rows(["1:3 3:1", "0:2 2:1"]).stderr
    assert predict_rows(["1:3 3:1", "0:2 2:1"], "--unlabeled").stdout == \
        predict_rows(["0 1:3 3:1", "0 0:2 2:1"]).stdout != ""
    for rows in [["1:3 3:1", "1:2 2:1"], ["0:3 1:2", "1:2 2:1"], ["0:1 3:1", "1:1 2:1"]]:
        assert "may be LABEL:WEIGHT" in predict_rows(rows).stderr
        assert predict_rows(rows, "--unlabeled").stdout == \
            predict_rows(f"0 {row}" for row in rows).stdout != ""
    # The model lacks the index 0, so only a row that starts with 1 has two predictions.
    rows = ["0:10 2:1"] * 5000
    assert predict_rows(rows).stdout == predict_rows(["0 2:1"] * 5000).stdout != ""
    assert "score.svm:5001: the row starts with" in predict_rows([*rows, "1:1 2:1"]).stderr


@pytest.mark.parametrize("heads", [["1:0.5", "1:0.7"], ["0:0.5 1:2", "0:0.7 1:3"], ["0:1", "1:1"]],
                         ids=["dense", "dense-from-0", "one-hot"])
def test_first_feature_that_every_training_row_has_needs_no_option(tmp_path, heads):
    rows = [f"{heads[index % 2]} 2:{index % 3 + 1}" for index in range(1000)]
    model = train_on_text(tmp_path, "".join(f"{int(index % 4 == 1)} {row}\n"
                                            for index, row in enumerate(rows)))
    for selection in [rows[:1], rows]:
        actual, expected = (
            run_spotps("predict", "--model", model, "--data",
                       write_rows(tmp_path / "score.svm", [label + row for row in selection]))
            for label in ("", "0 "))
        assert actual.stdout == expected.stdout


def test_weights_without_evidence_are_no_features_for_a_model_without_weights(tmp_path):
    arguments = ["predict", "--model", train_on_text(tmp_path, "1 1:1\n0 0:1\n0 2:1\n" * 500),
                 "--data", write_rows(tmp_path / "score.svm", ["1:3 2:1", "0:2 2:1"])]
    assert "may be LABEL:WEIGHT" in run_spotps(*arguments, check=False).stderr
    assert run_spotps(*arguments, "--weight-column=label").stdout == \
        run_spotps(*arguments[:-1], write_rows(tmp_path / "plain.svm", ["0 2:1"] * 2)).stdout
    (examples,) = spotps.read_examples(tmp_path / "score.svm", unlabeled=True)
    assert examples.keys.tolist() == [1, 2, 0, 2]


def test_repeated_index_does_not_turn_first_features_into_labels(tmp_path):
    model = train_on_text(tmp_path, "1 0:2 2:1\n0 1:2 2:1\n0 1:1 1:1 3:1\n" * 300)
    rows = ["1:1 1:1 3:1"] + ["0:2 2:1", "1:2 2:1"] * 20
    actual, expected = (
        run_spotps("predict", "--model", model, *arguments, "--data",
                   write_rows(tmp_path / "score.svm", [label + row for row in rows])).stdout.split()
        for label, arguments in [("", ["--unlabeled"]), ("0 ", [])])
    assert actual == expected


def test_frequently_repeated_first_index_is_ambiguous(tmp_path):
    model = train_on_text(tmp_path, "1 0:2 2:1\n0 1:2 2:1\n0 1:1 1:1 3:1\n" * 300)
    path = write_rows(tmp_path / "score.svm", ["1:1 1:1 3:1", "0:2 2:1", "1:2 2:1"] * 20)
    result = run_spotps("predict", "--model", model, "--data", path, check=False)
    assert result.stdout == "" and "may be LABEL:WEIGHT" in result.stderr


def test_repeated_first_index_is_no_label_for_a_model_with_weights(tmp_path):
    model = train_on_text(tmp_path, "1:2 0:2 2:1\n0:3 1:2 2:1\n" * 300)
    rows = ["1:1 1:1 2:1"] + ["0:2 2:1", "1:2 2:1"] * 100
    actual, expected = (
        run_spotps("predict", "--model", model, "--data",
                   write_rows(tmp_path / "score.svm", [label + row for row in rows]), check=False)
        for label in ("", "0 "))
    assert "may be LABEL:WEIGHT" in actual.stderr or actual.stdout == expected.stdout


def test_weights_of_one_label_are_no_features_for_a_model_without_weights(tmp_path):
    model = train_on_text(tmp_path, "1 1:1\n0 0:1\n0 2:1\n" * 500)
    actual, expected = (
        run_spotps("predict", "--model", model, "--data", write_rows(tmp_path / "score.svm", rows),
                   check=False) for rows in (["0:3 2:1", "0:2 2:1"], ["0 2:1"] * 2))
    assert "may be LABEL:WEIGHT" in actual.stderr or actual.stdout == expected.stdout


def test_weights_of_one_label_are_no_features_for_a_released_model(tmp_path):
    model = train_on_text(tmp_path, "1 1:1\n0 0:1\n0 2:1\n" * 500)
    metadata = json.loads((model / "model.json").read_text())
    del metadata["checksum"], metadata["input_schema"]["min_label_index_count"]
    (model / "model.json").write_text(json.dumps(metadata))
    actual, expected = (
        run_spotps("predict", "--model", model, "--data", write_rows(tmp_path / "score.svm", rows),
                   check=False) for rows in (["0:3 2:1", "0:2 2:1"], ["0 2:1"] * 2))
    assert "may be LABEL:WEIGHT" in actual.stderr or actual.stdout == expected.stdout
    arguments = ["predict", "--model", model, "--data", tmp_path / "score.svm"]
    write_rows(tmp_path / "score.svm", ["0:3 2:1", "0:2 2:1"])
    assert run_spotps(*arguments, "--weight-column=label").stdout == expected.stdout
    unlabeled = run_spotps(*arguments, "--unlabeled")
    write_rows(tmp_path / "score.svm", ["0 0:3 2:1", "0 0:2 2:1"])
    assert unlabeled.stdout == run_spotps(*arguments).stdout != expected.stdout


def test_first_index_0_of_every_training_row_needs_no_option_beside_a_sparse_index_1(tmp_path):
    rows = [f"0:0.{index % 9 + 1} {1 + index % 2}:1" for index in range(1000)]
    model = train_on_text(tmp_path, "".join(f"{int(index % 4 == 1)} {row}\n"
                                            for index, row in enumerate(rows)))
    actual, expected = (
        run_spotps("predict", "--model", model, "--data",
                   write_rows(tmp_path / "score.svm", [label + row for row in rows]), check=False)
        for label in ("", "0 "))
    assert actual.stdout == expected.stdout
