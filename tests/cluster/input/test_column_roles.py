"""A model's labels, weight column, features and crosses change only if the command says so, for
text and for converted files."""

import json
import random

import pytest
import yaml

import spotps
from harness import run_spotps
from test_input_consistency import run_train
from test_value_keys import predict_file, run_convert, train_model

NAMES = ["click", "purchase", "site", "ad", "geo", "w"]
OPTIONS = ["--label-column=purchase", "--weight-column=w", "--feature-columns=site,ad,geo",
           "--cross=site,ad"]
SCHEMA = {"labels": ["purchase"], "weight": "w", "crosses": [["site", "ad"]],
          "columns": {name: {"type": "categorical"} for name in ["site", "ad", "geo"]}}


def write_rows(path, omitted_name=None):
    generator = random.Random(0)
    lines = [NAMES]
    for _ in range(2000):
        site, ad, geo = (generator.randrange(4) for _ in range(3))
        click = generator.random() < (1 + site + ad + geo) / 12
        purchase = click and generator.random() < 0.5
        lines.append([int(click), int(purchase), f"s{site}", f"a{ad}", f"g{geo}", 5 - 4 * purchase])
    path.write_text("".join(",".join(str(cell) for name, cell in zip(NAMES, line)
                                     if name != omitted_name) + "\n" for line in lines))
    return path


def convert_rows(path, *arguments):
    run_convert(path, *arguments)
    return f"{path}.spotps"


def write_schema(directory, schema):
    (directory / "schema.yaml").write_text(yaml.safe_dump(schema, sort_keys=False))
    return directory / "schema.yaml"


def read_schema(model, *arguments):
    return yaml.safe_load(run_spotps("schema", "--model", model, *arguments).stdout)


def get_error(*arguments):
    result = run_spotps(*arguments, check=False)
    assert result.returncode == 1
    return result.stderr


def get_warm_start_error(directory, model, *arguments):
    result = run_train(directory / "refused", "--init-model", model, "--data", *arguments,
                       check=False)
    assert result.returncode == 1
    return result.stderr


def evaluate_loss(model, *arguments):
    result = run_spotps("evaluate", "--json", "--model", model, "--data", *arguments)
    return json.loads(result.stdout)["log_loss"]


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    directory = tmp_path_factory.mktemp("model")
    return train_model(directory / "out", write_rows(directory / "rows.csv"), *OPTIONS)


def test_warm_start_requires_the_label_of_its_model(tmp_path, model):
    path = write_rows(tmp_path / "rows.csv", "purchase")
    assert 'label column "purchase" is missing' in get_warm_start_error(tmp_path, model, path)
    next_model = train_model(tmp_path / "out", path, "--init-model", model, "--label-column=click")
    assert read_schema(next_model)["labels"] == ["click"]


def test_criteo_warm_start_keeps_the_label_of_its_model(tmp_path):
    names = [*(f"I{index}" for index in range(1, 14)), *(f"C{index}" for index in range(1, 27))]
    path = tmp_path / "rows.tsv"
    path.write_text("\t".join(["click", "purchase", *names]) + "\n" + "".join(
        f"{index % 2}\t{int(index % 10 == 1)}" + f"\t{index % 3}" * 39 + "\n"
        for index in range(3000)))
    first_model = train_model(tmp_path / "first", path, "--format=criteo",
                              "--label-column=purchase")
    next_model = train_model(tmp_path / "second", path, "--init-model", first_model)
    assert max(predict_file(next_model, path)) < 0.2
    assert 'its label is "click"; expected "purchase"' in get_error(
        "evaluate", "--model", next_model, "--data", convert_rows(path, "--format=criteo"))


def write_criteo_rows(path, *labels):
    """Half of the rows have the label `click`, and a tenth any other."""
    names = [*(f"I{index}" for index in range(1, 14)), *(f"C{index}" for index in range(1, 27))]
    path.write_text("\t".join([*labels, *names]) + "\n" + "".join(
        "\t".join(str(index % 2 if label == "click" else int(index % 10 == 1)) for label in labels)
        + f"\t{index % 3}" * 39 + "\n" for index in range(3000)))
    return path


def test_criteo_model_keeps_a_label_that_no_option_has_named(tmp_path):
    purchases = write_criteo_rows(tmp_path / "1.tsv", "purchase")
    both = write_criteo_rows(tmp_path / "2.tsv", "click", "purchase")
    clicks = write_criteo_rows(tmp_path / "3.tsv", "click")
    first_model = train_model(tmp_path / "first", purchases, "--format=criteo")
    model = train_model(tmp_path / "second", both, "--init-model", first_model)
    assert max(predict_file(model, clicks)) < 0.2

    def evaluate_rows(path, *arguments):
        return run_spotps("evaluate", "--model", model, "--data", path, *arguments).stdout

    unnamed = tmp_path / "4.tsv"
    unnamed.write_text(purchases.read_text().partition("\n")[2])
    for path in [both, unnamed, write_criteo_rows(tmp_path / "5.tsv", "label"),
                 convert_rows(purchases, "--format=criteo")]:
        assert evaluate_rows(path) == evaluate_rows(purchases)
    assert evaluate_rows(clicks, "--label-column=click") != evaluate_rows(purchases)
    for path, expected_text in [
            (clicks, 'the label column "purchase" is missing'),
            (convert_rows(both, "--format=criteo"), 'its label is "click"; expected "purchase"')]:
        assert expected_text in get_error("evaluate", "--model", model, "--data", path)
        assert expected_text in get_warm_start_error(tmp_path, model, path)


def test_criteo_model_accepts_a_conversion_whose_default_label_it_names(tmp_path):
    path = write_criteo_rows(tmp_path / "rows.tsv", "clk")
    model = train_model(tmp_path / "out", path, "--format=criteo", "--label-column=clk")
    run_spotps("evaluate", "--model", model, "--data", convert_rows(path, "--format=criteo"))


@pytest.mark.parametrize("index, replacement, expected_text, is_predictable", [
    (0, "--label-column=click", 'its label is "click"; expected "purchase"', True),
    (1, "--format=csv", 'its weight column is none; expected "w"', True),
    (1, "--weight-column=click", 'its weight column is "click"; expected "w"', True),
    (2, "--feature-columns=site,ad", 'the feature column "geo" is missing', False),
    (2, "--ignore-columns=geo,click", 'the feature column "geo" is missing', False),
    (3, "--format=csv", "the --cross ad,site is missing", False)])
def test_converted_file_with_other_roles_is_refused(tmp_path, model, index, replacement,
                                                    expected_text, is_predictable):
    path = write_rows(tmp_path / "rows.csv")
    converted = convert_rows(path, *OPTIONS[:index], replacement, *OPTIONS[index + 1:])
    assert expected_text in get_error("evaluate", "--model", model, "--data", converted)
    assert expected_text in get_warm_start_error(tmp_path, model, converted)
    assert expected_text in get_warm_start_error(tmp_path, model, path, "--validation", converted)
    if is_predictable:
        assert predict_file(model, converted) == predict_file(model, path)
    else:
        assert expected_text in get_error("predict", "--model", model, "--data", converted)


@pytest.mark.parametrize("option, expected_text", [
    ("--label-column=click", 'its label is "click"'),
    ("--ignore-columns=w", "its weight column is none"),
    ("--ignore-columns=geo", '"geo" is missing'),
    ("--feature-columns=site,ad,geo,click", 'it has the feature column "click"'),
    ("--cross=site,geo", 'it has the cross "geo,site"')])
def test_option_changes_the_roles_as_for_text(tmp_path, model, option, expected_text):
    path = write_rows(tmp_path / "rows.csv")
    converted = convert_rows(path, "--model", model, option)
    assert expected_text in get_warm_start_error(tmp_path, model, converted)
    schemas = [read_schema(model, "--data", data, option) | {"dialect": None}
               for data in [path, converted]]
    assert schemas[0] == schemas[1]


def test_every_converted_file_is_compared_with_the_model(tmp_path, model):
    first = convert_rows(write_rows(tmp_path / "1.csv"), "--model", model)
    other_model = train_model(tmp_path / "out", tmp_path / "1.csv", "--init-model", model,
                              "--ignore-columns=geo")
    second = convert_rows(write_rows(tmp_path / "2.csv"), "--model", other_model)
    assert '"geo" is missing' in get_error("predict", "--model", model, "--data", first, second)


@pytest.mark.parametrize("model_type", ["lr", "dcn"])
def test_converted_file_is_scored_without_a_dropped_column(tmp_path, model_type):
    path = write_rows(tmp_path / "rows.csv")
    first_model = train_model(tmp_path / "first", path, "--model", model_type, *OPTIONS)
    converted = convert_rows(path, "--model", first_model)
    next_model = train_model(tmp_path / "second", path, "--model", model_type, "--init-model",
                             first_model, "--ignore-columns=ad", "--validation", converted,
                             "--max-regression=inf")
    assert predict_file(next_model, converted) == predict_file(next_model, path)
    report = json.loads((tmp_path / "second/report.json").read_text())
    assert report["validation_log_loss"] == pytest.approx(evaluate_loss(next_model, path), rel=1e-4)
    text_rows, converted_rows = (next(spotps.read_examples(data, spotps.load_model(next_model)))
                                 for data in [path, converted])
    assert text_rows.keys[:100].tolist() == converted_rows.keys[:100].tolist()
    assert text_rows.fields[:100].tolist() == converted_rows.fields[:100].tolist()


@pytest.mark.parametrize("option", ["--ignore-columns=geo", "--feature-columns=site,ad"])
def test_warm_start_on_a_converted_file_records_the_column_that_it_drops(tmp_path, model, option):
    converted = convert_rows(write_rows(tmp_path / "1.csv", "geo"), *OPTIONS[:2], OPTIONS[3],
                             "--feature-columns=site,ad")
    for index, arguments in enumerate([[option], []]):
        model = train_model(tmp_path / f"out-{index}", converted, "--init-model", model, *arguments)
    path = write_rows(tmp_path / "2.csv")
    assert predict_file(model, convert_rows(path, *OPTIONS)) == predict_file(model, path)


@pytest.mark.parametrize("is_converted", [False, True])
def test_schema_removes_the_weight_column_and_the_crosses(tmp_path, model, is_converted):
    schema_path = write_schema(tmp_path, {key: SCHEMA[key] for key in ["labels", "columns"]})
    path = write_rows(tmp_path / "rows.csv")
    data = convert_rows(path, "--schema", schema_path) if is_converted else path
    next_model = train_model(tmp_path / "out", data, "--init-model", model, "--schema", schema_path)
    assert not {"weight", "crosses"} & set(read_schema(next_model))
    assert 'its weight column is "w"; expected none' in get_error(
        "evaluate", "--model", next_model, "--data", convert_rows(path, "--model", model))


def test_schema_decides_which_columns_are_optional(tmp_path, model):
    site = {"type": "categorical", "optional": True}
    schema_path = write_schema(tmp_path, SCHEMA | {"columns": SCHEMA["columns"] | {"site": site}})
    paths = [write_rows(tmp_path / "1.csv"), write_rows(tmp_path / "2.csv", "site")]
    run_spotps("predict", "--model", model, "--data", paths[1], "--schema", schema_path)
    next_model = train_model(tmp_path / "out", *paths, "--init-model", model, "--schema",
                             schema_path)
    assert read_schema(next_model)["columns"]["site"] == site
    fields = [next(spotps.read_examples(paths[0], spotps.load_model(location))).fields.tolist()
              for location in [model, next_model]]
    assert fields[0] == fields[1]
    assert '"site" is missing' in get_warm_start_error(
        tmp_path, next_model, *paths, "--schema", write_schema(tmp_path, SCHEMA))


@pytest.mark.parametrize("option, expected_text", [
    ("--weight-column=weight", 'the weight column "weight" is missing'),
    ("--ignore-columns=goe", '--ignore-columns names "goe", which is not a column'),
    ("--feature-columns=site,goe", '--feature-columns names "goe", which is not a column')])
def test_column_that_evaluate_names_must_exist(tmp_path, model, option, expected_text):
    path = write_rows(tmp_path / "rows.csv")
    assert expected_text in get_error("evaluate", "--model", model, "--data", path, option)


def test_scored_rows_may_lack_the_weight_column_of_the_model(tmp_path, model):
    path = write_rows(tmp_path / "rows.csv", "w")
    converted = convert_rows(path, OPTIONS[0], *OPTIONS[2:])
    expected_loss = pytest.approx(evaluate_loss(model, path))
    assert evaluate_loss(model, converted) == expected_loss
    assert evaluate_loss(model, path, "--schema", write_schema(tmp_path, SCHEMA)) == expected_loss


def test_file_that_is_converted_without_the_weight_column_is_scored_unweighted(tmp_path, model):
    path = write_rows(tmp_path / "held-out.csv", "w")
    converted = convert_rows(path, "--model", model, "--ignore-columns=w")
    assert evaluate_loss(model, converted) == pytest.approx(evaluate_loss(model, path))
    assert "unweighted" in run_spotps("evaluate", "--model", model, "--data", converted).stdout
    # The weights depend on the label, so the gate rejects the model on unweighted rows.
    result = run_train(tmp_path / "out", "--data", write_rows(tmp_path / "rows.csv"),
                       "--init-model", model, "--validation", converted, check=False)
    assert "the validation is unweighted" in result.stderr


def test_empty_validation_row_does_not_block_a_dropped_column(tmp_path, model):
    path = write_rows(tmp_path / "rows.csv")
    lines = path.read_text().splitlines(keepends=True)
    (tmp_path / "held-out.csv").write_text("".join([*lines[:9], ",,,,,\n", *lines[9:]]))
    result = run_train(tmp_path / "out", "--data", path, "--init-model", model, "--validation",
                       tmp_path / "held-out.csv", "--ignore-columns=geo", "--max-regression=5")
    assert f"--init-model: {evaluate_loss(model, path):.4f}"[:-1] in result.stdout + result.stderr


def test_read_examples_requires_the_rate_after_sampled_validation(tmp_path):
    path = write_rows(tmp_path / "rows.csv", "w")
    trained_model = spotps.load_model(train_model(
        tmp_path / "out", path, "--ignore-columns=purchase", "--validation", path,
        "--validation-negative-sampling-rate=0.5", "--max-regression=inf"))
    with pytest.raises(ValueError, match="does not apply to --data"):
        next(spotps.read_examples(path, trained_model))
    for arguments, expected_weights in [({"negative_sampling_rate": 1}, {1}),
                                        ({"negative_sampling_rate": 0.25}, {1, 4}),
                                        ({"has_labels": False}, {1})]:
        examples = next(spotps.read_examples(path, trained_model, **arguments))
        assert set(examples.weights.tolist()) == expected_weights


def test_weight_of_a_schema_does_not_make_the_first_libsvm_feature_a_label(tmp_path):
    labeled, unlabeled = tmp_path / "labeled.svm", tmp_path / "unlabeled.svm"
    labeled.write_text("1:2 17:1 100:1\n0:1 18:1 100:1\n" * 500)
    unlabeled.write_text("17:1 100:1\n18:1 100:1\n" * 500)
    trained_model = train_model(tmp_path / "out", labeled)
    arguments = ["predict", "--model", trained_model, "--data"]
    schema_path = write_schema(tmp_path, read_schema(trained_model))
    for path in [labeled, unlabeled]:
        assert run_spotps(*arguments, path, "--schema", schema_path).stdout == \
            run_spotps(*arguments, labeled).stdout
    assert 'a row starts with "17:1"' in get_error(*arguments, unlabeled, "--weight-column=label")
