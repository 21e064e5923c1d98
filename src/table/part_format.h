#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string>

#include "protocol/row_layout.h"

namespace spotps::table {

// A part is a NumPy .npy file of records. A record is an 8-byte key and then the stored row, as in
// a snapshot; records are packed, so they may be unaligned.
constexpr size_t kKeyBytes = sizeof(uint64_t);
constexpr size_t kPartHeaderBytes = 256;

inline size_t get_record_bytes(const protocol::RowLayout& layout) {
  return kKeyBytes + layout.row_bytes;
}

// A part's records are checksummed in blocks of at most this size, or of one larger record.
constexpr size_t kPartBlockBytes = size_t{4} << 20;

inline size_t get_block_row_count(const pb::TableSpec& spec,
                                  size_t max_block_bytes = kPartBlockBytes) {
  return std::max<size_t>(max_block_bytes / get_record_bytes(protocol::make_row_layout(spec)), 1);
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
