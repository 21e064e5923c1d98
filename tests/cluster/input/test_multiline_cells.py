"""Valid quoted cells with newlines are not mistaken for joined rows."""

import csv
import json

import pytest

from harness import run_spotps
from test_input_consistency import train_on_text


def test_indented_json_cell_is_one_row(tmp_path, start_train):
    with (tmp_path / "rows.csv").open("w") as file:
        writer = csv.writer(file)
        writer.writerow(["payload", "label"])
        for label in [0, 1] * 500:
            writer.writerow([json.dumps({"a": label, "b": 1, "c": 2, "d": 3}, indent=1), label])
    train = start_train("--data", tmp_path / "rows.csv", "--workers", 1)
    train.wait_for_success()
    assert json.loads((train.output_directory / "report.json").read_text())["example_count"] == 1000


@pytest.mark.parametrize("value", [{"a": 0, "b": 1, "c": 2, "d": 3}, [0, 1, 2, float("nan")]])
@pytest.mark.parametrize("ending", ["", "\n"])
def test_indented_json_cell_is_one_row_without_labels(tmp_path, value, ending):
    model = train_on_text(tmp_path, "label,site,payload\n" + "1,x,a\n0,y,b\n" * 100)
    for names in (["site", "payload"], ["payload", "site"]):
        with (tmp_path / "rows.csv").open("w") as file:
            writer = csv.DictWriter(file, names)
            writer.writeheader()
            writer.writerows([{"site": "x", "payload": json.dumps(value, indent=2) + ending}] * 10)
        result = run_spotps("predict", "--model", model, "--data", tmp_path / "rows.csv")
        assert len(result.stdout.split()) == 10


def test_first_line_of_a_quoted_cell_is_not_scored_as_a_row_with_backslash_escapes(tmp_path):
    model = train_on_text(tmp_path, "label,text,ad\n" + "1,x,a\n0,y,b\n" * 100)

    def predict_rows(rows, *arguments):
        return run_spotps("predict", "--model", model, "--data", "-", *arguments,
                          input=f"text,ad\n{rows}\n", check=False)

    rows = '"tv 27\\"", black\nas new",a\nx,b'
    assert "--quoting double" in predict_rows(rows).stderr
    assert len(predict_rows(rows, "--quoting", "double", "--multiline-rows").stdout.split()) == 2
    for next_row in ['"tv 55\\"",b', '"",b', '",",b', 'x,b']:
        assert len(predict_rows(f'"tv 27\\"",a\n{next_row}').stdout.split()) == 2, next_row


@pytest.mark.parametrize("text", [
    pytest.param('text,b,c,d\n7,",x,lamp\n",x,"red,"\n', id="paired-stray-quotes-merge-rows"),
    pytest.param('text\tb\nx\t"p\nq\tr"\n', id="tab-separated-multiline-row-is-split"),
    pytest.param('text\t\n"a\nb"\t\n', id="trailing-tab-splits-multiline-row"),
    pytest.param('text\tb\t\nx\t"a\nb"\t\n', id="trailing-tab-after-two-columns")])
def test_ambiguous_lines_are_refused(tmp_path, text):
    model = train_on_text(tmp_path, "label,text\n" + "1,x\n0,y\n" * 100)
    result = run_spotps("predict", "--model", model, "--data", "-", input=text, check=False)
    assert result.returncode == 1
    assert "--multiline-rows" in result.stderr


@pytest.mark.parametrize("rows, other_row, row_count", [
    ('text,b,c,d\n7,",x,lamp\n",x,"red,"\n', '"a,b",c,d,e', 2),
    ('text\tb\nx\t"p\nq\tr"\n', '"red" sale\tb', 3)], ids=["enclosing", "literal"])
def test_another_row_shows_what_ambiguous_lines_are(tmp_path, rows, other_row, row_count):
    model = train_on_text(tmp_path, "label,text\n" + "1,x\n0,y\n" * 100)
    command = ["predict", "--model", model, "--data", "-"]
    assert len(run_spotps(*command, input=f"{rows}{other_row}\n").stdout.split()) == row_count
    for options, count in [(["--quoting=none"], 2), (["--quoting=double", "--multiline-rows"], 1)]:
        assert len(run_spotps(*command, *options, input=rows).stdout.split()) == count


@pytest.mark.parametrize("row, arguments", [("a\tb", ["--separator", ","]),
                                            ('"a\nb\nc\td"', ["--multiline-rows"])])
def test_refusal_of_a_tab_in_a_single_column_names_the_option(tmp_path, row, arguments):
    model = train_on_text(tmp_path, "label,text\n" + "1,x\n0,y\n" * 100)
    command = ["predict", "--model", model, "--data", "-"]
    assert arguments[0] in run_spotps(*command, input=f"text\n{row}\n", check=False).stderr
    assert len(run_spotps(*command, *arguments, input=f"text\n{row}\n").stdout.split()) == 1
