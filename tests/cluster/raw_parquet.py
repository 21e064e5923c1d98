"""Writes Parquet files that pyarrow cannot write: one row group of uncompressed pages."""

import dataclasses
import struct

I32, I64, BINARY, LIST, STRUCT = 5, 6, 8, 9, 12  # Thrift's compact types.
INT32, FIXED_LEN_BYTE_ARRAY = 1, 7
REQUIRED, OPTIONAL, REPEATED = 0, 1, 2
PLAIN, RLE, BIT_PACKED, DELTA_BINARY_PACKED = 0, 3, 4, 5


@dataclasses.dataclass
class Column:
    """Each page is (first row, entry count, bytes). statistics are Thrift fields."""
    name: str
    pages: list
    repetition: int = REQUIRED
    physical_type: int = INT32
    level_encoding: int = RLE
    statistics: list | None = None
    value_encoding: int = PLAIN


def encode_varint(number):
    if number < 128:
        return bytes([number])
    return bytes([number & 127 | 128]) + encode_varint(number >> 7)


def encode_thrift(thrift_type, value):
    """A struct is a list of (field ID, type, value); a list is (element type, under 15 values)."""
    if thrift_type in (I32, I64):
        return encode_varint(2 * value)
    if thrift_type == BINARY:
        return encode_varint(len(value)) + value
    if thrift_type == LIST:
        element_type, elements = value
        return bytes([len(elements) << 4 | element_type]) + b"".join(
            encode_thrift(element_type, element) for element in elements)
    result, previous_id = b"", 0
    for field_id, field_type, field_value in value:
        if field_value is not None:
            result += bytes([field_id - previous_id << 4 | field_type])
            result += encode_thrift(field_type, field_value)
            previous_id = field_id
    return result + b"\0"


def encode_levels(levels):
    runs = b"".join(bytes([2, level]) for level in levels)
    return struct.pack("<I", len(runs)) + runs


def encode_integers(values):
    return struct.pack(f"<{len(values)}i", *values)


def write_raw_parquet(path, labels, column, has_page_index=False):
    content, chunks = b"PAR1", []
    schema = [[(4, BINARY, b"schema"), (5, I32, 2)]]
    for column in [Column("label", [(0, len(labels), encode_integers(labels))]), column]:
        offset, locations, name = len(content), [], column.name.encode()
        for first_row, entry_count, body in column.pages:
            data_header = [(1, I32, entry_count), (2, I32, column.value_encoding),
                           (3, I32, column.level_encoding), (4, I32, RLE)]
            page = encode_thrift(STRUCT, [(1, I32, 0), (2, I32, len(body)), (3, I32, len(body)),
                                          (5, STRUCT, data_header)]) + body
            locations.append([(1, I64, len(content)), (2, I32, len(page)), (3, I64, first_row)])
            content += page
        size = len(content) - offset
        metadata = [(1, I32, column.physical_type), (2, LIST, (I32, [column.value_encoding])),
                    (3, LIST, (BINARY, [name])), (4, I32, 0),
                    (5, I64, sum(page[1] for page in column.pages)), (6, I64, size),
                    (7, I64, size), (9, I64, offset), (12, STRUCT, column.statistics)]
        chunks.append([(2, I64, offset), (3, STRUCT, metadata)])
        if has_page_index:
            index = encode_thrift(STRUCT, [(1, LIST, (STRUCT, locations))])
            chunks[-1] += [(4, I64, len(content)), (5, I32, len(index))]
            content += index
        schema.append([(1, I32, column.physical_type), (2, I32, 4), (3, I32, column.repetition),
                       (4, BINARY, name)])
    group = [(1, LIST, (STRUCT, chunks)), (2, I64, len(content)), (3, I64, len(labels))]
    footer = encode_thrift(STRUCT, [
        (1, I32, 1), (2, LIST, (STRUCT, schema)), (3, I64, len(labels)),
        (4, LIST, (STRUCT, [group])), (6, BINARY, b"example version 1.0.0"),
        (7, LIST, (STRUCT, [[(1, STRUCT, [])]] * 2))])
    path.write_bytes(content + footer + struct.pack("<I", len(footer)) + b"PAR1")
