import pytest

from test_label_weights import train_model


@pytest.mark.parametrize("prefix", ["0 ", ""], ids=["control", "unlabeled"])
def test_one_hot_first_feature_is_scored_or_refused(tmp_path, prefix):
    predict_rows = train_model(tmp_path, ["1:1 1:1 4:1", "0:2 2:1 4:1"] * 500)
    rows = (["1:1 4:1"] * 9 + ["0:1 4:1"]) * 10
    expected = predict_rows(f"1 {row}" for row in rows).stdout
    result = predict_rows([prefix + row for row in rows], check=False)
    assert result.stdout == expected or "may be LABEL:WEIGHT" in result.stderr
