#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string_view>

#include "base/buffer.h"

// Lossless compression of records that each hold an 8-byte key and then 4-byte words.
//
// compressed records = u32 record count, array of keys, array of words (array_codec.h).
namespace spotps::base {

// Requires whole records, and that record_bytes is a multiple of 4 and at least 8.
Buffer compress_records(std::span<const std::byte> records, size_t record_bytes);

// Returns nullopt if input is malformed or expands to more than max_bytes.
std::optional<Buffer> decompress_records(std::string_view input, size_t record_bytes,
                                         size_t max_bytes);

}  // namespace spotps::base
