"""Writes parquet_files/ with pyarrow: one small table, in each way to locate and encode a page."""

import datetime
import decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

ROWS = range(48)
TABLE = pa.table({
    "label": [row % 3 == 0 for row in ROWS],
    "user": [row * 7919 if row % 5 else None for row in ROWS],
    "site": [f"s{row % 7}" for row in ROWS],
    "tags": [list(range(row % 4)) if row % 9 else None for row in ROWS],
    "cost": [decimal.Decimal(row % 3) / 4 for row in ROWS],
    "hour": [datetime.datetime(2024, 1, 1, row % 2) for row in ROWS],
})
OPTIONS = {
    "dictionary": {},
    "indexed": {"write_page_index": True, "dictionary_pagesize_limit": 64},
    "plain": {"use_dictionary": False, "use_deprecated_int96_timestamps": True},
    "version2": {"data_page_version": "2.0", "compression": "snappy", "use_dictionary": False,
                 "column_encoding": {"user": "DELTA_BINARY_PACKED", "site": "DELTA_BYTE_ARRAY"}},
}

for name, options in OPTIONS.items():
    pq.write_table(TABLE, Path(__file__).parent / "parquet_files" / f"{name}.parquet", **{
        "compression": "none", "data_page_size": 1, "write_batch_size": 10, "row_group_size": 30,
        "store_schema": False, "write_statistics": ["user"], **options})
