import pytest

from test_input_consistency import train_on_text
from test_value_keys import run_convert


@pytest.mark.parametrize("drive", ["C:", "C:\\"], ids=["control", "backslash"])
def test_literal_quote_after_backslash_is_read(tmp_path, drive):
    train_on_text(tmp_path, "label,title,user\n" + (
        "1,x,a\n" + '0,"y,z",b\n' + f'1,"{drive}" drive is full,a\n' * 2) * 100)


@pytest.mark.parametrize("last_line", ['stand"', '1,a,stand"'], ids=["malformed", "complete"])
def test_multiline_spark_row_is_not_read_with_literal_quotes(tmp_path, last_line):
    (tmp_path / "rows").write_text(f'label,size,query\n1,a,b\n0,a,"55\\" tv\n{last_line}\n1,a,b\n')
    result = run_convert(tmp_path / "rows", "--max-bad-rows", 9, check=False)
    assert result.returncode != 0
    for text in ["rows:3", "--quoting none", "--quoting backslash"]:
        assert text in result.stderr
    result = run_convert(tmp_path / "rows", "--quoting", "backslash", "--multiline-rows")
    assert "wrote 3 rows" in result.stderr
