"""Writes Parquet files with pyarrow. Reads a pickled list of (path, columns, options) from standard
input. A column's name selects its type in TYPES; other types are inferred. options go to
write_table, except for the schema's "metadata", "types", which names further types, and
"dictionary_columns"."""

import pickle
import sys

import pyarrow as pa
import pyarrow.parquet as pq

TYPES = {
    "small": pa.int8(), "unsigned": pa.uint64(), "unsigned32": pa.uint32(), "ratio": pa.float32(),
    "cost": pa.decimal128(9, 2), "request": pa.uuid(),
    "attributes": pa.map_(pa.string(), pa.int64()),
}

for path, columns, options in pickle.load(sys.stdin.buffer):
    types = TYPES | options.pop("types", {})
    table = pa.table({name: pa.array(values, types.get(name)) for name, values in columns.items()})
    for name in options.pop("dictionary_columns", []):
        table = table.set_column(list(columns).index(name), name, table[name].dictionary_encode())
    table = table.replace_schema_metadata(options.pop("metadata", None))
    pq.write_table(table, path, **options)
