#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string>

#include "base/buffer.h"
#include "protocol/row_layout.h"

namespace spotps::table {

// A part is a NumPy .npy file of records. A record is an 8-byte key and then the row as servers
// hold it; records are packed, so they may be unaligned.
constexpr size_t kKeyBytes = sizeof(uint64_t);
constexpr size_t kPartHeaderBytes = 256;

inline size_t get_record_bytes(const protocol::RowLayout& layout) {
  return kKeyBytes + layout.row_bytes;
}

// Returns where the fields of a row are in a part. If is_narrow, its values have 16 bits.
protocol::RowLayout make_part_layout(protocol::RowLayout layout);
inline protocol::RowLayout make_part_layout(const pb::TableSpec& spec) {
  return make_part_layout(protocol::make_row_layout(spec));
}

inline size_t get_part_record_bytes(const pb::TableSpec& spec) {
  return get_record_bytes(make_part_layout(spec));
}

// Returns the records of a part with the rows of make_row_layout. Exact.
base::Buffer widen_records(const pb::TableSpec& spec, base::Buffer records);

// Stores the values of a part's row at values, as int64 or float32. Both may be unaligned.
void read_row_values(const protocol::RowLayout& part_layout, const std::byte* row,
                     std::byte* values);
inline void read_record_values(const protocol::RowLayout& part_layout, const std::byte* record,
                               std::byte* values) {
  read_row_values(part_layout, record + kKeyBytes, values);
}

// Returns the first row with a value or a state that is not finite, or nullptr. A row begins at
// each multiple of stride in rows. Requires a table of float32 values.
const std::byte* find_non_finite_row(const protocol::RowLayout& part_layout,
                                     std::span<const std::byte> rows, size_t stride);

// A part's records are checksummed in blocks of at most this size, or of one larger record.
constexpr size_t kPartBlockBytes = size_t{4} << 20;

inline size_t get_block_row_count(const pb::TableSpec& spec,
                                  size_t max_block_bytes = kPartBlockBytes) {
  return std::max<size_t>(max_block_bytes / get_part_record_bytes(spec), 1);
}

template <typename T>
T load_unaligned(const std::byte* address) {
  T value;
  std::memcpy(&value, address, sizeof value);
  return value;
}

// Returns the kPartHeaderBytes that precede row_count records of the table.
std::string make_part_header(const pb::TableSpec& spec, uint64_t row_count);

}  // namespace spotps::table
