"""`export --since`: the old model's rows plus the delta are the new model's rows."""

import pytest

from harness import run_spotps
from model_files import write_libsvm


def read_rows(model_directory, *arguments):
    """Returns {(table, key): [value, ...]}, as text."""
    lines = run_spotps("export", "--model", model_directory, *arguments).stdout.splitlines()
    rows = {(table, int(key)): values
            for table, key, *values in (line.split("\t") for line in lines)}
    assert len(rows) == len(lines)
    return rows


def apply_delta(rows, delta):
    return {name: values for name, values in (rows | delta).items() if values}


def train_model(output_directory, keys, *arguments):
    data = write_libsvm(output_directory.with_suffix(".libsvm"), [[key] for key in keys])
    run_spotps("train", "--data", data, "--workers", 1, "--coordinator-count", 1,
               "--output", output_directory, *arguments)
    return output_directory / "model"


@pytest.fixture(scope="module")
def old_model(tmp_path_factory):
    return train_model(tmp_path_factory.mktemp("delta") / "old", range(60_000), "--expiry-runs", 2)


def test_delta_has_exactly_the_new_changed_and_removed_rows(old_model, tmp_path):
    second_model = train_model(tmp_path / "2", range(30_000), "--expiry-runs", 2,
                               "--init-model", old_model)
    third_model = train_model(tmp_path / "3", [*range(300), *range(90_000, 90_300)],
                              "--expiry-runs", 2, "--init-model", second_model, "--shards", 7)
    delta = read_rows(third_model, "--since", second_model)
    assert apply_delta(read_rows(second_model), delta) == read_rows(third_model)
    assert {key for (_, key), values in delta.items() if not values} == set(range(30_000, 60_000))
    assert {key for (_, key), values in delta.items() if values and key < 2**63} == \
        {*range(300), *range(90_000, 90_300)}


def test_delta_of_a_model_and_itself_is_empty(old_model):
    assert read_rows(old_model, "--since", old_model) == {}


@pytest.mark.parametrize("model", ["fm", "integer"], ids=["other_dimension", "other_table"])
def test_delta_applies_across_models_of_different_shapes(old_model, tmp_path, model):
    new_model = train_model(tmp_path / "new", range(59_700, 60_300), "--model", model)
    delta = read_rows(new_model, "--since", old_model)
    assert apply_delta(read_rows(old_model), delta) == read_rows(new_model)
