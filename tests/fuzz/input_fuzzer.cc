// Passes the same bytes to the text parsers, to the block decoder and, as a file, to format
// detection, decompression and the range readers.

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "data/binary/binary_format.h"
#include "data/example_reader.h"
#include "data/manifest.h"
#include "unit/data/parser_properties.h"

namespace spotps {
namespace {

// Returns a hash of the keys and the bad row count, or nullopt after an error.
std::optional<uint64_t> hash_rows(const pb::Manifest& manifest, uint64_t range_size) {
  uint64_t key_hash = 0;
  uint64_t bad_row_count = 0;
  const auto add_batch = [&](const data::ExampleBatch& batch) {
    for (const uint64_t key : batch.keys) key_hash = base::mix64(key_hash + key);
    bad_row_count += batch.bad_row_count;
    return Status();
  };
  const auto reader = data::make_example_reader(manifest);
  for (uint64_t begin = 0; begin < manifest.position_count(); begin += range_size) {
    if (!reader->read_range(begin, begin + range_size, add_batch).ok()) return std::nullopt;
  }
  return key_hash + bad_row_count;
}

void check_file_properties(std::string_view bytes) {
  const std::filesystem::path directory =
      std::filesystem::temp_directory_path() / fmt::format("spotps-fuzz-{}", ::getpid());
  std::filesystem::create_directories(directory);
  std::ofstream(directory / "input", std::ios::binary) << bytes;
  const Result<pb::Manifest> manifest = data::make_manifest(
      {.locations = {directory / "input"}, .max_bad_row_count = UINT32_MAX}, directory / "scratch");
  if (manifest.ok()) {
    const uint64_t position_count = manifest->position_count();
    SPOTPS_CHECK(hash_rows(*manifest, position_count) ==
                 hash_rows(*manifest, position_count / 7 + 1));
  }
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace spotps

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's entry point.
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  spdlog::set_level(spdlog::level::warn);
  const std::string_view bytes(data, size);
  spotps::data::check_text_properties(bytes);
  if (spotps::base::hash_bytes(bytes) % 8 == 0)
    spotps::check_file_properties(bytes);  // The slowest.
  // In a file, the checksum would keep mutated blocks from reaching the decoder.
  if (bytes.starts_with(spotps::data::kBinaryMagic) && size > spotps::data::kBinaryHeaderSize) {
    spotps::data::check_block_properties(bytes.substr(spotps::data::kBinaryHeaderSize));
  }
  return 0;
}
