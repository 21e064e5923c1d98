#include "unit/data/file_properties.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "base/hash.h"
#include "data/example_reader.h"
#include "data/manifest.h"

namespace spotps::data {

std::optional<uint64_t> hash_rows(const pb::Manifest& manifest, uint64_t range_size,
                                  bool is_reversed) {
  std::vector<std::vector<uint64_t>> range_keys((manifest.position_count() - 1) / range_size + 1);
  uint64_t bad_row_count = 0;
  const auto reader = make_example_reader(manifest);
  for (size_t step = 0; step < range_keys.size(); ++step) {
    const size_t index = is_reversed ? range_keys.size() - 1 - step : step;
    const auto add_batch = [&](const ExampleBatch& batch) {
      range_keys[index].insert(range_keys[index].end(), batch.keys.begin(), batch.keys.end());
      bad_row_count += batch.bad_row_count;
      return Status();
    };
    const uint64_t begin = index * range_size;
    if (!reader->read_range(begin, begin + range_size, add_batch).ok()) return std::nullopt;
  }
  uint64_t key_hash = 0;
  for (const std::vector<uint64_t>& keys : range_keys) {
    for (const uint64_t key : keys) key_hash = base::mix64(key_hash + key);
  }
  return key_hash + bad_row_count;
}

void check_file_properties(std::string_view bytes) {
  const std::filesystem::path directory =
      std::filesystem::temp_directory_path() / fmt::format("spotps-fuzz-{}", ::getpid());
  std::filesystem::create_directories(directory);
  std::ofstream(directory / "input", std::ios::binary) << bytes;
  const Result<pb::Manifest> manifest = make_manifest(
      {.locations = {directory / "input"}, .max_bad_row_count = UINT32_MAX}, directory / "scratch");
  if (manifest.ok()) {
    const uint64_t position_count = manifest->position_count();
    const std::optional<uint64_t> expected_hash = hash_rows(*manifest, position_count);
    for (const bool is_reversed : {false, true}) {
      SPOTPS_CHECK(hash_rows(*manifest, position_count / 7 + 1, is_reversed) == expected_hash ||
                   manifest->files(0).format() == pb::FORMAT_PARQUET);
    }
  }
  std::filesystem::remove_all(directory);
}

}  // namespace spotps::data
