"""A seeded random table has the same keys, counts and predictions in every encoding."""

import collections
import dataclasses
import datetime
import decimal
import gzip
import json
import random
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import spotps
from harness import read_export, run_spotps
from model_files import load_feature_keys
from parquet_files import write_parquet_files
from test_value_keys import predict_file, read_keys, run_convert, train_model
from test_value_spellings import copy_released_model

Table = dict[str, list[Any]]
Row = tuple[float, list[int]]  # A label and its sorted keys.

ROW_COUNT = 300
TEXT_PARTS = ["a", "Zb", "é", "東", "7", " ", ",", ", ", ";", "|", "\t", '"', "'", "\\", "#", ":"]
START_TIME = datetime.datetime(2024, 1, 31)


@dataclasses.dataclass(frozen=True)
class Dialect:
    separator: str = ","
    quoting: str = "double"
    quotes_all_cells: bool = False
    line_end: str = "\n"
    prefix: str = ""
    has_header: bool = True
    has_trailing_separator: bool = False
    decimal_separator: str = "."
    integer_suffix: str = ""
    null_text: str = ""
    boolean_texts: tuple[str, str] = ("false", "true")
    time_format: str = "%Y-%m-%d %H:%M:%S.%f"
    list_format: str = "json"
    is_compressed: bool = False


DIALECTS = {
    "rfc4180": Dialect(line_end="\r\n"),
    "quoted": Dialect(quotes_all_cells=True),
    "tab": Dialect(separator="\t", null_text="\\N", list_format="joined"),
    "pipe": Dialect(separator="|", null_text="NULL", has_trailing_separator=True),
    "spreadsheet": Dialect(separator=";", decimal_separator=",", prefix="\ufeffReport\r\n\r\n",
                           line_end="\r\n", boolean_texts=("FALSE", "TRUE")),
    "pandas": Dialect(integer_suffix=".0", null_text="NaN", boolean_texts=("False", "True")),
    "spark": Dialect(quoting="backslash", time_format="%Y-%m-%dT%H:%M:%S.%fZ"),
    "postgresql": Dialect(boolean_texts=("f", "t"), list_format="braces"),
    "literal": Dialect(separator="\t", quoting="none"),
    "headerless": Dialect(has_header=False),
    "blank_lines": Dialect(line_end="\n\n"),
    "gzip": Dialect(is_compressed=True),
}


def make_table(generator: random.Random) -> Table:
    parts = generator.sample(TEXT_PARTS, 6) + ["\n"] * (generator.random() < 0.3)
    factories: dict[str, Callable[[], Any]] = {
        "query": lambda: "".join(generator.choices(parts, k=generator.randint(1, 6))),
        "title": lambda: "".join(generator.choices([*parts, '"'], k=generator.randint(1, 4))),
        "count": lambda: generator.randint(-50, 5000),
        "user": lambda: generator.getrandbits(50),
        "price": lambda: round(generator.lognormvariate(0, 3), generator.randint(1, 5)),
        "amount": lambda: decimal.Decimal(generator.randint(-9999, 99999)).scaleb(-3),
        "flag": lambda: generator.random() < 0.5,
        "day": lambda: START_TIME.date() + datetime.timedelta(generator.randint(0, 400)),
        "time": lambda: START_TIME + datetime.timedelta(
            seconds=generator.randint(0, 99) * generator.choice([0.25, 3600, 86_400])),
        "tags": lambda: [f"t{generator.randrange(9)}" for _ in range(generator.randint(0, 4))],
    }
    names = ["label", "tags", *generator.sample(list(factories)[:-1], generator.randint(1, 9))]
    generator.shuffle(names)
    table = {}
    for name in names:
        values = [0, 1] if name == "label" else (
            [factories[name]() for _ in range(generator.choice([4, 20, 200]))]
            + [None] * generator.randint(0, 2))
        table[name] = generator.choices(values, k=ROW_COUNT)
    return table


def format_value(value: Any, dialect: Dialect) -> str:
    if value is None:
        return dialect.null_text
    if isinstance(value, bool):
        return dialect.boolean_texts[value]
    if isinstance(value, int):
        return f"{value}{dialect.integer_suffix}"
    if isinstance(value, (float, decimal.Decimal)):
        return str(value).replace(".", dialect.decimal_separator)
    if isinstance(value, datetime.datetime):
        return value.strftime(dialect.time_format)
    if isinstance(value, list):
        return {"json": json.dumps(value), "joined": "|".join(value),
                "braces": "{" + ",".join(value) + "}"}[dialect.list_format]
    return str(value)


def quote_cell(text: str, dialect: Dialect) -> str:
    needs_quotes = dialect.quotes_all_cells or set(text) & {dialect.separator, '"', "\n"}
    if dialect.quoting == "none" or not needs_quotes:
        return text
    if dialect.quoting == "backslash":
        return '"' + text.replace("\\", "\\\\").replace('"', '\\"') + '"'
    return '"' + text.replace('"', '""') + '"'


def contains_character(table: Table, characters: str) -> bool:
    return any(isinstance(value, str) and set(value) & set(characters)
               for values in table.values() for value in values)


def is_also_rfc_4180(text: str, dialect: Dialect) -> bool:
    """Whether text may be written as an RFC 4180 cell of another value, which has precedence."""
    if dialect.quoting == "backslash":
        return "\\" in text
    return dialect.quoting == "none" and text.strip()[:1] == text.strip()[1:][-1:] == '"'


def write_csv(path: Path, table: Table, dialect: Dialect) -> list[str]:
    """Returns the options that cannot be detected."""
    rows = [tuple(table)] * dialect.has_header + list(zip(*table.values()))
    line_end = dialect.separator * dialect.has_trailing_separator + dialect.line_end
    text = dialect.prefix + "".join(
        dialect.separator.join(quote_cell(format_value(value, dialect), dialect) for value in row)
        + line_end for row in rows)
    path.write_bytes(gzip.compress(text.encode()) if dialect.is_compressed else text.encode())
    is_ambiguous = any(isinstance(value, str) and is_also_rfc_4180(value, dialect)
                       for row in rows for value in row)
    return (["--decimal-separator", ","] * (dialect.decimal_separator == ",")
            + ["--quoting", dialect.quoting] * is_ambiguous
            + ["--columns", ",".join(table)] * (not dialect.has_header))


def read_converted_rows(path: Path) -> list[Row]:
    return [(float(label), sorted(examples.keys[begin:end].tolist()))
            for examples in spotps.read_examples(f"{path}.spotps")
            for label, begin, end in zip(examples.labels, examples.offsets,
                                         examples.offsets[1:])]


def count_keys(rows: list[Row]) -> dict[int, tuple[int, int]]:
    """Returns each key's occurrences in all rows and in clicks."""
    counts = collections.Counter(key for _, keys in rows for key in keys)
    click_counts = collections.Counter(key for label, keys in rows if label for key in keys)
    return {key: (count, click_counts[key]) for key, count in counts.items()}


def run_with_detection(arguments: list[Any], syntax_options: list[str]) -> str:
    """Returns the output. A refusal must name an option, and syntax_options must end it."""
    result = run_spotps(*arguments, check=False)
    if result.returncode != 0:
        assert "--quoting" in result.stderr or "--multiline-rows" in result.stderr, result.stderr
        result = run_spotps(*arguments, *(option for option in syntax_options
                                          if option not in arguments))
    return str(result.stdout)


@pytest.mark.parametrize("seed", [*range(7), 42, 131])
def test_every_encoding_of_a_table_is_read_alike(tmp_path: Path, seed: int) -> None:
    table = make_table(random.Random(seed))
    parquet_path = tmp_path / "parquet"
    write_parquet_files((parquet_path, table,
                         {"row_group_size": 128, "use_dictionary": seed % 2 == 0}))
    run_convert(parquet_path)
    expected_rows = read_converted_rows(parquet_path)
    assert [label for label, _ in expected_rows] == table["label"]
    model = train_model(tmp_path / "lr", parquet_path, "--learning-rate", 0.1, "--epochs", 3)
    expected_predictions = spotps.Predictor(model).predict(
        dict(zip(table, row)) for row in zip(*table.values())).tolist()
    assert len(set(expected_predictions)) > 1

    encodings: dict[str, tuple[list[str], list[str]]] = {"parquet": ([], [])}
    for name, dialect in DIALECTS.items():
        if dialect.quoting != "none" or not contains_character(table, dialect.separator + "\n"):
            encodings[name] = (write_csv(tmp_path / name, table, dialect),
                               ["--quoting", dialect.quoting]
                               + ["--multiline-rows"] * contains_character(table, "\n"))
    for name, (options, syntax_options) in encodings.items():
        data = ["--data", tmp_path / name, *options]
        # A boolean has the key of its spelling in the training input.
        columns = ["--model", model] if name == "postgresql" else ["--list-columns", "tags"]
        run_with_detection(["convert", *data, *columns, "--output", tmp_path / f"{name}.spotps"],
                           syntax_options)
        assert read_converted_rows(tmp_path / name) == expected_rows, name
        lines = run_with_detection(["predict", "--model", model, *data], syntax_options).split()
        assert np.array(lines, np.float32).tolist() == expected_predictions, name

    for name in ["parquet", random.Random(seed).choice(["rfc4180", "tab", "spark", "gzip"])]:
        model = train_model(tmp_path / f"integer-{name}", tmp_path / name, *encodings[name][1],
                            "--model", "integer", "--list-columns", "tags")
        assert read_export(model)["sums"] == count_keys(expected_rows), name


def test_unclosed_quote_after_a_backslash_escape_is_not_skipped(tmp_path: Path) -> None:
    (tmp_path / "rows").write_text('label,size,query\n1,a,b\n0,"a\\"","c\nd"\n1,a,b\n')
    result = run_convert(tmp_path / "rows", "--max-bad-rows", 9, check=False)
    assert result.returncode != 0 and "--quoting backslash" in result.stderr


@pytest.mark.parametrize("dialect", [DIALECTS["spark"],
                                     Dialect(quoting="backslash", is_compressed=True)],
                         ids=["plain", "gzip"])
def test_escaped_backslash_has_one_key_in_all_rows(tmp_path: Path, dialect: Dialect) -> None:
    table: Table = {"label": [1, 0], "query": ["a\\b,c"] * 2, "size": ['55" tv', None]}
    write_csv(tmp_path / "rows", table, dialect)
    run_convert(tmp_path / "rows")
    (_, first_keys), (_, (query_key,)) = read_converted_rows(tmp_path / "rows")
    assert query_key in first_keys


def test_released_model_and_rfc_4180_file_keep_both_backslashes(tmp_path: Path) -> None:
    path = tmp_path / "rows"
    rows = 'label,value\n1,"a\\\\b"\n1,a\\\\b\n0,"55\\" tv"\n'
    for text, arguments in [(rows, ["--model", copy_released_model(tmp_path)]),
                            (rows + '0,"55"" tv"\n', [])]:
        path.write_text(text)
        quoted_key, unquoted_key, *_ = read_keys(path, *arguments)
        assert quoted_key == unquoted_key


def test_escaped_backslash_has_one_key_in_all_files_of_a_model(tmp_path: Path) -> None:
    (tmp_path / "rows").mkdir()
    for name, size in [("a", None), ("b", '55" tv')]:
        table: Table = {"label": [1, 0] * 50, "query": ["a\\b,c", "d"] * 50, "size": [size] * 100}
        write_csv(tmp_path / "rows" / name, table, DIALECTS["spark"])
    model = train_model(tmp_path / "out", tmp_path / "rows")
    assert len(load_feature_keys(model)) == 3
    assert predict_file(model, tmp_path / "rows/a")[0] == \
        spotps.Predictor(model).predict([{"query": "a\\b,c"}])[0]


def test_escaped_quote_changes_no_other_key_of_a_model(tmp_path: Path) -> None:
    rows = "label,path\n" + '1,"a\\\\b,c"\n0,"a\\\\d,e"\n' * 100
    (tmp_path / "first").write_text(rows)
    (tmp_path / "second").write_text(rows + '0,"55\\" tv"\n')
    result = run_convert(tmp_path / "first", "--max-bad-rows", 1000, check=False)
    for text in ["first:2", "--quoting double", "--quoting backslash"]:
        assert text in result.stderr
    model = train_model(tmp_path / "out", tmp_path / "first", "--quoting", "backslash")
    assert predict_file(model, tmp_path / "second")[:-1] == predict_file(model, tmp_path / "first")
    run_convert(tmp_path / "second")
    assert predict_file(model, tmp_path / "second.spotps") == \
        predict_file(model, tmp_path / "second")
    next_model = train_model(tmp_path / "next", tmp_path / "second", "--init-model", model)
    assert len(load_feature_keys(next_model)) == len(load_feature_keys(model)) + 1


def test_model_reads_the_escapes_that_a_file_shows(tmp_path: Path) -> None:
    table: Table = {"label": [1, 0] * 50, "query": ["a\\\\b,c", '55" tv'] * 50}
    for name in ["spark", "rfc4180"]:
        write_csv(tmp_path / name, table, DIALECTS[name])
    for name in ["spark", "rfc4180"]:
        model = train_model(tmp_path / f"{name}.out", tmp_path / name)
        expected = spotps.Predictor(model).predict({"query": text} for text in table["query"])
        assert predict_file(model, tmp_path / "spark") == expected.tolist()
        assert predict_file(model, tmp_path / "rfc4180") == expected.tolist()


def test_backslashes_are_kept_if_their_writer_does_not_escape_them(tmp_path: Path) -> None:
    """As in R's write.table. An unquoted cell is literal in every syntax."""
    path = tmp_path / "rows"
    path.write_text("label,value\n" + "".join(
        f'1,"{value}"\n1,{value}\n' for value in [r"\\srv\a", r"\\srv"]) + '0,"55\\" tv"\n')
    keys = read_keys(path)
    assert keys[0] == keys[1] and keys[2] == keys[3]


def test_escaped_backslash_has_one_key_without_a_sampled_escaped_quote(tmp_path: Path) -> None:
    table: Table = {"label": [1] * 20_000, "query": ["a\\b,c"] * 20_000,
                    "size": [None] * 19_999 + ['55" tv']}
    write_csv(tmp_path / "rows", table, Dialect(quoting="backslash", is_compressed=True))
    run_convert(tmp_path / "rows")
    (_, (query_key,)), *_, (_, last_keys) = read_converted_rows(tmp_path / "rows")
    assert query_key in last_keys
