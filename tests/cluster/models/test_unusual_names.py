"""Names of slices and labels stay distinct, and shift no cell, whatever their bytes."""

import json

from harness import run_spotps


def test_latin_1_slices_have_distinct_keys(tmp_path):
    path = tmp_path / "rows.csv"
    cities = ["M\u00fchl", "M\u00f6hl", "Bonn"]
    rows = "".join(f"{index % 2},{index % 2},{cities[index % 3]}\n" for index in range(600))
    path.write_text(f"label,ad,city\n{rows}", encoding="latin-1")
    arguments = ["--data", path, "--slice-by", "city"]
    run_spotps("train", *arguments, "--validation", path, "--output", tmp_path / "out")
    result = run_spotps("evaluate", *arguments, "--model", tmp_path / "out" / "model", "--json")
    report = json.loads((tmp_path / "out" / "report.json").read_text())
    for slices in (json.loads(result.stdout)["slices"], report["validation_slices"]):
        assert {name: figures["example_count"] for name, figures in slices.items()} == {
            r"M\xfchl": 200, r"M\xf6hl": 200, "Bonn": 200}


def test_table_escapes_the_name_of_a_label(tmp_path):
    path = tmp_path / "rows.csv"
    rows = "".join(f"{index % 2},{index // 2 % 2},a{index % 4}\n" for index in range(4000))
    path.write_text(f'click,"first\tpurchase",ad\n{rows}')
    run_spotps("train", "--model", "dcn", "--hidden-units", 8, "--data", path, "--label-column",
               "click,first\tpurchase", "--max-regression", "inf", "--output", tmp_path / "out")
    result = run_spotps("evaluate", "--model", tmp_path / "out" / "model", "--data", path)
    lines = [line.split("\t") for line in result.stdout.splitlines()]
    assert [cells[1] for cells in lines] == ["label", "click", r"first\tpurchase"]
    assert len({len(cells) for cells in lines}) == 1
