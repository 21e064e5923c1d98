"""What the sampled quotes decide, and which rows still need --quoting."""

import gzip

import pytest

import spotps
from harness import run_spotps


def read_keys(path, **options):
    return [key for examples in spotps.read_examples(path, **options) for key in examples.keys]


@pytest.mark.parametrize("rows", [
    '1,"\\\\d, e",a\n0,f,b\n', '1,"\\\\d, 55\\" tv",a\n0,"""f""",b\n'], ids=["enclosing", "double"])
def test_backslashes_in_an_ignored_column_need_no_option(tmp_path, rows):
    path = tmp_path / "rows.csv"
    path.write_text("label,note,site\n" + rows)
    (tmp_path / "plain.csv").write_text("label,site\n1,a\n0,b\n")
    assert read_keys(path, ignore_columns="note") == read_keys(tmp_path / "plain.csv")
    result = run_spotps("convert", "--data", path, "--output", tmp_path / "out", check=False)
    assert "rows.csv:2: a backslash in a quoted cell" in result.stderr


def test_read_examples_takes_the_options_that_a_refusal_names(tmp_path):
    path = tmp_path / "rows.csv"
    for quoting, cell in [("double", "a\\\\b"), ("backslash", "a\\b"), ("none", '"a\\\\b"')]:
        path.write_text(f'label,path\n1,"a\\\\b"\n0,{cell}\n')
        first_key, second_key = read_keys(path, quoting=quoting)
        assert first_key == second_key
    path.write_text('text\tb\nx\t"p\nq\tr"\n')
    assert len(read_keys(path, has_labels=False, multiline_rows=True)) == 2
    with pytest.raises(ValueError, match="quoting is 'spark'"):
        read_keys(path, quoting="spark")


@pytest.mark.parametrize("encode", [bytes, gzip.compress], ids=["plain", "gzip"])
@pytest.mark.parametrize("separator", [",", "\t"], ids=["comma", "tab"])
def test_rows_with_newlines_end_by_the_sampled_escapes(tmp_path, separator, encode):
    """In RFC 4180, the cell of 12" would continue into the next row."""
    def write_rows(name, escaped_quote):
        rows = [["review", "label", "size"], ['"ok\nmaybe"', "1", '"27~ monitor"'],
                ['"Good.\n\nAgain"', "0", '"12~"'], ['"ok\nmaybe"', "0", '"27~ monitor"']]
        text = "".join(separator.join(row).replace("~", escaped_quote) + "\n" for row in rows)
        (tmp_path / name).write_bytes(encode(text.encode()))
        return tmp_path / name

    keys = read_keys(write_rows("spark", '\\"'))
    assert len(keys) == 6 and keys == read_keys(write_rows("rfc4180", '""'))


def test_backslash_between_stray_quotes_does_not_join_labeled_rows(tmp_path):
    path = tmp_path / "rows.tsv"
    path.write_text('label\tquery\n1\t"red\n0\tC:\\tmp\n1\ttv 55"\n0\t"blue\n1\ttv 27"\n')
    assert read_keys(path) == read_keys(path, quoting="none")


def test_backslashes_of_write_table_have_one_key(tmp_path):
    path = tmp_path / "rows.tsv"
    path.write_text('"label"\t"path"\t"size"\n1\t"\\\\srv\\share"\t"55\\" tv"\n'
                    '0\t"\\\\srv\\share"\t"tv"\n')
    first_key, second_key = read_keys(path, ignore_columns="size")
    assert first_key == second_key


@pytest.mark.parametrize("header, options", [('"label","path","size"\n', {}),
                                             ("", {"columns": "label,path,size"})])
@pytest.mark.parametrize("size", ['"55\\" tv"', '"tv"'])
def test_row_that_spark_and_write_table_both_write_needs_an_option(tmp_path, header, options, size):
    path = tmp_path / "rows.csv"
    path.write_text(f'{header}1,"a\\\\b",{size}\n0,"c","27\\" tv"\n')
    with pytest.raises(ValueError, match="--quoting r"):
        read_keys(path, **options)
    for quoting, cell in [("r", "a\\\\b"), ("backslash", "a\\b")]:
        (tmp_path / "plain.csv").write_text(f"label,path\n1,{cell}\n0,c\n")
        assert read_keys(path, quoting=quoting, ignore_columns="size", **options) == \
            read_keys(tmp_path / "plain.csv")


@pytest.mark.parametrize("header, site, options", [("label,path,site\n", "7", {}),
                                                   ("", "x", {"columns": "label,path,site"})])
def test_unquoted_text_rules_out_write_table(tmp_path, header, site, options):
    path = tmp_path / "rows.csv"
    path.write_text(f'{header}1,"a\\\\b 55\\" tv",{site}\n')
    assert read_keys(path, **options) == read_keys(path, quoting="backslash", **options)


def test_escapes_of_a_file_replace_those_of_a_printed_schema(tmp_path):
    (tmp_path / "rfc4180").write_text('label,path\n1,"a\\b"\n0,"12"" tv"\n')
    (tmp_path / "spark").write_text('label,path\n1,"a\\\\b"\n0,"12\\" tv"\n')
    schema = tmp_path / "schema.yaml"
    schema.write_text(run_spotps("schema", "--data", tmp_path / "rfc4180").stdout)
    assert "sampled_quotes: double" in schema.read_text()
    for name in ["rfc4180", "spark"]:
        run_spotps("convert", "--schema", schema, "--data", tmp_path / name, "--output",
                   tmp_path / f"{name}.spotps")
    assert read_keys(tmp_path / "spark.spotps") == read_keys(tmp_path / "rfc4180.spotps")
