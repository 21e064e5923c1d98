"""Delta-encoded INT32 values have the keys of their text, however wide the deltas are."""

import itertools

import pytest

from parquet_files import write_parquet_files
from raw_parquet import DELTA_BINARY_PACKED, Column, encode_varint, write_raw_parquet
from test_value_keys import read_keys, run_convert

BLOCK_SIZE = 128
HASHES = [index**3 * 2654435761 % 2**32 - 2**31 for index in range(5000)]


def encode_zigzag(number):
    return encode_varint(2 * number if number >= 0 else -2 * number - 1)


def encode_wide_deltas(values):
    """As in DuckDB's files, the deltas do not wrap around. Each block has one miniblock."""
    page = b"".join(map(encode_varint, [BLOCK_SIZE, 1, len(values)])) + encode_zigzag(values[0])
    deltas = [second - first for first, second in itertools.pairwise(values)]
    for offset in range(0, len(deltas), BLOCK_SIZE):
        block = deltas[offset:offset + BLOCK_SIZE]
        min_delta = min(block)
        bit_width = (max(block) - min_delta).bit_length()
        bits = sum(delta - min_delta << index * bit_width for index, delta in enumerate(block))
        page += encode_zigzag(min_delta) + bytes([bit_width])
        page += bits.to_bytes(BLOCK_SIZE * bit_width // 8, "little")
    return page


def write_delta_page(path, row_count, page):
    write_parquet_files()
    write_raw_parquet(path, [1] * row_count,
                      Column("site", [(0, row_count, page)], value_encoding=DELTA_BINARY_PACKED))


def read_text_keys(path, values):
    path.write_text("label,site\n" + "".join(f"1,{value}\n" for value in values))
    return read_keys(path)


@pytest.mark.parametrize("values", [HASHES, [2 * 10**9, 2 * 10**9 + 1, -2 * 10**9, 7 - 2 * 10**9]],
                         ids=["bit width of 33", "minimum delta of 33 bits"])
def test_deltas_may_exceed_32_bits(tmp_path, values):
    write_delta_page(tmp_path / "rows.parquet", len(values), encode_wide_deltas(values))
    assert read_keys(tmp_path / "rows.parquet") == read_text_keys(tmp_path / "rows.csv", values)


def test_deltas_may_wrap_around(tmp_path):
    write_delta_page(tmp_path / "rows.parquet", 2, encode_wide_deltas([2**31 - 1, 2**31]))
    assert (read_keys(tmp_path / "rows.parquet")
            == read_text_keys(tmp_path / "rows.csv", [2**31 - 1, -2**31]))


@pytest.mark.parametrize("page", [encode_wide_deltas(HASHES)[:1000], encode_wide_deltas([1, 2])],
                         ids=["bytes", "values"])
def test_truncated_page_is_refused(tmp_path, page):
    path = tmp_path / "rows.parquet"
    write_delta_page(path, len(HASHES), page)
    assert f"{path} is not a readable Parquet file" in run_convert(path, check=False).stderr
