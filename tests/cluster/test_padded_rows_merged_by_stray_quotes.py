import pytest

from harness import run_spotps
from test_input_consistency import train_on_text

EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="padded inner rows count as prose")


@pytest.mark.parametrize("number", [
    pytest.param("1000", id="control"),
    pytest.param("1,000", marks=EXPECTED_FAILURE, id="comma")])
def test_stray_quotes_do_not_merge_padded_rows(tmp_path, number):
    model = train_on_text(tmp_path, "label,title,user\n" + "1,x,a\n0,y,b\n" * 100)
    path = tmp_path / "score.csv"
    path.write_text(f'title, user\n"Top {number} deals, a\n' + "y, b\n" * 50 + 'TV 55", a\nx, a\n')
    result = run_spotps("predict", "--model", model, "--data", path, check=False)
    assert "quotes join 52 lines" in result.stderr
