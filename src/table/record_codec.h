#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string_view>

#include "base/buffer.h"

// Lossless compression of records that each hold an 8-byte key and then 4-byte words. It is best if
// they are in ascending order of hash_key, as in a scan.
//
// compressed records = u32 record count, and these arrays (array_codec.h):
// - for each record, the difference of its hash's upper half from the previous one;
// - for each record, its hash's lower half;
// - for each record, 1 if its row repeats an earlier one, and 0 if the row is a literal;
// - for each repetition, the index of its literal;
// - the words of the literals, column by column.
namespace spotps::table {

// Requires whole records, and that record_bytes is a multiple of 4 and at least 12.
base::Buffer compress_records(std::span<const std::byte> records, size_t record_bytes);

// Returns nullopt if input is malformed or expands to more than max_bytes.
std::optional<base::Buffer> decompress_records(std::string_view input, size_t record_bytes,
                                               size_t max_bytes);

}  // namespace spotps::table
