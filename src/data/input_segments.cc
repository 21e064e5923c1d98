#include "data/input_segments.h"

#include <algorithm>
#include <cmath>

#include "object_store/byte_source.h"

namespace spotps::data {
namespace {

bool has_long_segments(const pb::InputFile& file) {
  return file.format() == pb::FORMAT_PARQUET || file.is_compressed();
}

uint64_t count_segments(const pb::InputFile& file, PositionRange range) {
  return std::max<uint64_t>(has_long_segments(file) ? file.segment_count() : range.get_length(), 1);
}

}  // namespace

int find_file_index(const pb::Manifest& manifest, uint64_t position) {
  const auto& files = manifest.files();
  return std::ranges::upper_bound(files, position, {}, &pb::InputFile::end_position) -
         files.begin();
}

PositionRange get_file_range(const pb::Manifest& manifest, int file_index) {
  return {file_index == 0 ? 0 : manifest.files(file_index - 1).end_position(),
          manifest.files(file_index).end_position()};
}

PositionRange find_segment(const pb::Manifest& manifest, uint64_t position) {
  if (manifest.files().empty()) return {position, position + 1};
  const int file_index = find_file_index(manifest, position);
  const PositionRange range = get_file_range(manifest, file_index);
  const uint64_t count = count_segments(manifest.files(file_index), range);
  const uint64_t index = find_part_index(range.get_length(), position - range.begin, count);
  return {range.begin + get_part_offset(range.get_length(), index, count),
          range.begin + get_part_offset(range.get_length(), index + 1, count)};
}

double get_mean_segment_length(const pb::Manifest& manifest) {
  double sum = 0;
  for (int index = 0; index < manifest.files_size(); ++index) {
    const PositionRange range = get_file_range(manifest, index);
    sum += std::pow(range.get_length(), 2) / count_segments(manifest.files(index), range);
  }
  return std::max(sum / std::max<uint64_t>(manifest.position_count(), 1), 1.0);
}

bool has_remote_files(const pb::Manifest& manifest) {
  return std::ranges::any_of(manifest.files(), object_store::is_url, &pb::InputFile::location);
}

bool has_compressed_files(const pb::Manifest& manifest) {
  return std::ranges::any_of(manifest.files(), &pb::InputFile::is_compressed);
}

bool has_free_seeks(const pb::Manifest& manifest) {
  return !has_remote_files(manifest) && std::ranges::none_of(manifest.files(), has_long_segments);
}

double get_bytes_per_position(const pb::Manifest& manifest) {
  double byte_count = 0;
  for (const pb::InputFile& file : manifest.files()) byte_count += file.byte_count();
  return byte_count / std::max<uint64_t>(manifest.position_count(), 1);
}

uint64_t estimate_position_count(const pb::Manifest& manifest, double row_count) {
  const double positions_per_row = static_cast<double>(manifest.position_count()) /
                                   std::max<uint64_t>(manifest.estimated_row_count(), 1);
  return std::max<uint64_t>(std::llround(row_count * positions_per_row), 1);
}

}  // namespace spotps::data
