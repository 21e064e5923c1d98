import pytest

from test_label_weights import train_model

EXPECTED_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="10% of rows with an absent index count as weights")


@pytest.mark.parametrize("prefix", [
    pytest.param("0 ", id="control"),
    pytest.param("", marks=EXPECTED_FAILURE, id="unlabeled")])
def test_one_hot_first_feature_is_scored_or_refused(tmp_path, prefix):
    predict_rows = train_model(tmp_path, ["1:1 1:1 4:1", "0:2 2:1 4:1"] * 500)
    rows = (["1:1 4:1"] * 9 + ["0:1 4:1"]) * 10
    expected = predict_rows(f"1 {row}" for row in rows).stdout
    result = predict_rows([prefix + row for row in rows], check=False)
    assert result.stdout == expected or "may be LABEL:WEIGHT" in result.stderr
