#include "data/inspection_sample.h"

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <map>
#include <numeric>
#include <set>

#include "data/position_range.h"
#include "data/text/compressed_reader.h"

namespace spotps::data {
namespace {

constexpr uint64_t kStepCount = 64;
constexpr uint64_t kMaxDirectoryCount = 1024;  // Six weeks of hours.

std::filesystem::path get_path(const pb::InputFile& file) {
  return object_store::redact_location(file.location());
}

// The rows per byte of the inspected files of one kind.
struct RowDensity {
  void add_file(const pb::InputFile& file, uint64_t file_row_count) {
    if (file_row_count == 0) return;
    row_count += file_row_count;
    byte_count += file.byte_count();
  }

  uint64_t estimate_row_count(const pb::InputFile& file) const {
    return row_count == 0 ? 0 : std::ceil(row_count / byte_count * file.byte_count());
  }

  double row_count = 0;
  double byte_count = 0;
};

}  // namespace

void mark_uninspected_files(std::span<pb::InputFile> files) {
  if (files.size() <= 2 * kStepCount) return;
  std::vector<uint64_t> sizes;
  std::set<std::pair<std::string, std::string>> groups;
  std::vector<pb::InputFile*> first_files;  // Of each group.
  for (pb::InputFile& file : files) {
    sizes.push_back(file.byte_count());
    if (!object_store::is_url(file.location()) || file.byte_count() == 0) continue;
    file.set_is_uninspected(true);
    const std::filesystem::path path = get_path(file);
    if (groups.emplace(path.parent_path(), path.extension()).second) first_files.push_back(&file);
  }
  for (const size_t index : select_even_steps(sizes, kStepCount))
    files[index].clear_is_uninspected();
  std::ranges::max_element(files, {}, &pb::InputFile::byte_count)->clear_is_uninspected();
  const uint64_t group_count = std::min(first_files.size(), kMaxDirectoryCount);
  for (uint64_t index = 0; index < group_count; ++index) {
    first_files[get_part_offset(first_files.size(), index, group_count)]->clear_is_uninspected();
  }
}

void estimate_uninspected_files(std::span<SplittableFile> files) {
  RowDensity parquet_density;
  RowDensity compressed_density;
  uint64_t segment_row_count = 0;
  // The largest inspected file of each extension and, under "/", of all.
  std::map<std::string, const SplittableFile*> largest_files;
  for (const SplittableFile& entry : files) {
    if (entry.file.is_uninspected()) continue;
    parquet_density.add_file(entry.file, entry.binary_row_count);
    compressed_density.add_file(entry.file, entry.file.estimated_row_count());
    segment_row_count = std::max(segment_row_count, entry.segment_row_count);
    for (const std::string& key : {get_path(entry.file).extension().string(), std::string("/")}) {
      const SplittableFile*& largest = largest_files[key];
      if (largest == nullptr || largest->file.byte_count() < entry.file.byte_count())
        largest = &entry;
    }
  }
  for (SplittableFile& entry : files) {
    pb::InputFile& file = entry.file;
    if (!file.is_uninspected()) continue;
    const SplittableFile& similar =
        *largest_files.try_emplace(get_path(file).extension(), largest_files.at("/")).first->second;
    entry.layout = similar.layout;
    file.set_format(similar.file.format());
    file.set_is_compressed(similar.file.is_compressed());
    if (similar.binary_row_count > 0) {
      entry.binary_row_count = parquet_density.estimate_row_count(file);
      entry.segment_row_count = segment_row_count;
    } else if (file.is_compressed() && file.byte_count() > kMaxCountedFileSize) {
      file.set_estimated_row_count(compressed_density.estimate_row_count(file));
    }
  }
}

std::vector<size_t> select_even_steps(std::span<const uint64_t> file_sizes, uint64_t step_count) {
  std::vector<uint64_t> end_offsets(file_sizes.size());
  std::inclusive_scan(file_sizes.begin(), file_sizes.end(), end_offsets.begin());
  if (end_offsets.empty() || end_offsets.back() == 0) return {};
  std::vector<size_t> indexes(step_count);
  for (uint64_t step = 0; step < step_count; ++step) {
    const uint64_t offset = get_part_offset(end_offsets.back() - 1, step, step_count - 1);
    indexes[step] = std::ranges::upper_bound(end_offsets, offset) - end_offsets.begin();
  }
  return indexes;
}

}  // namespace spotps::data
