#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string_view>

#include "base/buffer.h"

// Lossless compression of records that each hold an 8-byte key and then 4-byte words. It is best if
// they are in ascending order of hash_key, as in a snapshot.
//
// compressed records = u32 record count, and arrays (array_codec.h) of the differences of the
// hashes' upper halves, of their lower halves, and of the words, column by column.
namespace spotps::table {

// Requires whole records, and that record_bytes is a multiple of 4 and at least 8.
base::Buffer compress_records(std::span<const std::byte> records, size_t record_bytes);

// Returns nullopt if input is malformed or expands to more than max_bytes.
std::optional<base::Buffer> decompress_records(std::string_view input, size_t record_bytes,
                                               size_t max_bytes);

}  // namespace spotps::table
