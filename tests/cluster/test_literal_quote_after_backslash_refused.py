import pytest

from test_input_consistency import train_on_text

EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the backslash syntax disables literal quotes")


@pytest.mark.parametrize("drive", [
    pytest.param("C:", id="control"),
    pytest.param("C:\\", marks=EXPECTED_FAILURE, id="backslash")])
def test_literal_quote_after_backslash_is_read(tmp_path, drive):
    train_on_text(tmp_path, "label,title,user\n" + "1,x,a\n0,y,b\n" * 100 +
                  f'1,"{drive}" drive is full,a\n')
