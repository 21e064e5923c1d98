#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "data/manifest.pb.h"

// Properties of whole files, which the seeded tests and the libFuzzer targets share.
namespace spotps::data {

// Reads ranges of range_size positions, last first if is_reversed. Returns a hash of the keys in
// input order and of the bad row count, or nullopt after an error.
std::optional<uint64_t> hash_rows(const pb::Manifest& manifest, uint64_t range_size,
                                  bool is_reversed = false);

// Reads a file of any bytes, whole and in ranges. Aborts if the rows differ, except in Parquet,
// where a damaged page index may misdirect a seek.
void check_file_properties(std::string_view bytes);

}  // namespace spotps::data
