"""A damaged or unusual Parquet file gives the right rows, or an error that names it."""

import pytest

import spotps
from parquet_files import write_parquet_files
from raw_parquet import (BINARY, BIT_PACKED, FIXED_LEN_BYTE_ARRAY, I64, OPTIONAL, REPEATED, Column,
                         encode_integers, encode_levels, write_raw_parquet)
from test_value_keys import run_convert


@pytest.fixture
def path(tmp_path):
    write_parquet_files()
    return tmp_path / "rows.parquet"


def count_row_features(path):
    run_convert(path)
    (examples,) = spotps.read_examples(f"{path}.spotps")
    return (examples.offsets[1:] - examples.offsets[:-1]).tolist()


def check_is_refused(path):
    assert f"{path} is not a readable Parquet file" in run_convert(path, check=False).stderr


def make_list_page(first_row, repetition_levels):
    count = len(repetition_levels)
    return first_row, count, (encode_levels(repetition_levels) + encode_levels([1] * count)
                              + encode_integers(range(count)))


@pytest.mark.parametrize("bound_field_id", [5, 6])
def test_statistics_with_one_bound_are_accepted(path, bound_field_id):
    write_raw_parquet(path, [0, 1], Column(
        "code", [(0, 2, b"abcdefgh")], physical_type=FIXED_LEN_BYTE_ARRAY,
        statistics=[(3, I64, 0), (bound_field_id, BINARY, b"abcd")]))
    assert count_row_features(path) == [1, 1]


@pytest.mark.parametrize("first_row", [2, 3, 4])
def test_offset_index_of_a_list_must_agree_with_its_pages(path, first_row):
    pages = [make_list_page(0, [0, 1, 0, 0]), make_list_page(first_row, [0, 0, 1, 0])]
    write_raw_parquet(path, [0, 1] * 3, Column("tags", pages, REPEATED), has_page_index=True)
    if first_row == 3:
        assert count_row_features(path) == [2, 1, 1, 1, 2, 1]
    else:
        check_is_refused(path)


def test_list_may_span_pages_without_an_index(path):
    pages = [make_list_page(0, [0, 0, 1]), make_list_page(0, [1, 1])]
    write_raw_parquet(path, [0, 1], Column("tags", pages, REPEATED))
    assert count_row_features(path) == [1, 4]


@pytest.mark.parametrize("column", [
    Column("tags", [make_list_page(0, [0, 1, 0, 0])], REPEATED),
    Column("site", [(0, 2, encode_integers([1, 2])), (2, 1, encode_integers([3]))])],
    ids=["list", "page after the last row"])
def test_column_with_more_rows_than_its_group_is_refused(path, column):
    write_raw_parquet(path, [0, 1], column)
    check_is_refused(path)


def test_bit_packed_levels_start_at_the_most_significant_bit(path):
    page = (0, 8, bytes([0b11010000]) + encode_integers([5, 6, 7]))
    write_raw_parquet(path, [0, 1] * 4, Column("site", [page], OPTIONAL, level_encoding=BIT_PACKED))
    assert count_row_features(path) == [1, 1, 0, 1, 0, 0, 0, 0]


def test_list_that_continues_without_an_element_is_refused(path):
    page = (0, 3, encode_levels([0, 1, 0]) + encode_levels([1, 0, 1]) + encode_integers([5, 6, 7]))
    write_raw_parquet(path, [0, 1], Column("tags", [page], REPEATED))
    check_is_refused(path)


@pytest.mark.parametrize("group_count", [1, 9])
def test_packed_levels_must_end_within_their_bytes(path, group_count):
    levels = bytes([2 * group_count + 1, 0b01010101, 2 * 8, 1])
    page = (0, 16, encode_integers([len(levels)]) + levels + encode_integers(range(12)))
    write_raw_parquet(path, [0, 1] * 8, Column("site", [page], OPTIONAL))
    if group_count == 1:
        assert count_row_features(path) == [1, 0] * 4 + [1] * 8
    else:
        check_is_refused(path)
