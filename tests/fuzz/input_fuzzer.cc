// Passes the same bytes to the text parsers, to the block decoder and, as a file, to format
// detection, decompression and the range readers.

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "data/binary/binary_format.h"
#include "unit/data/file_properties.h"
#include "unit/data/parser_properties.h"

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's entry point.
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  spdlog::set_level(spdlog::level::warn);
  const std::string_view bytes(data, size);
  spotps::data::check_text_properties(bytes);
  if (spotps::base::hash_bytes(bytes) % 8 == 0)
    spotps::data::check_file_properties(bytes);  // The slowest.
  // In a file, the checksum would keep mutated blocks from reaching the decoder.
  if (bytes.starts_with(spotps::data::kBinaryMagic) && size > spotps::data::kBinaryHeaderSize) {
    spotps::data::check_block_properties(bytes.substr(spotps::data::kBinaryHeaderSize));
  }
  return 0;
}
