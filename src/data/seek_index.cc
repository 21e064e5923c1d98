#include "data/seek_index.h"

#include <utility>

#include "base/hash.h"
#include "data/byte_stream.h"

namespace spotps::data {
namespace {

// A hint has the hash and the size of a serialized SeekPointList, and then its bytes.
constexpr size_t kHeaderWordCount = 2;
constexpr size_t kWordSize = sizeof(uint64_t);
constexpr size_t kMaxHintSize = 1 << 20;

}  // namespace

uint64_t hash_file(const pb::InputFile& file) {
  return base::hash_bytes(
      fmt::format("{} {} {}", file.location(), file.byte_count(), file.end_position()));
}

SeekIndex::SeekIndex(const SeekHint& hint, bool allows_standby_decoder)
    : allows_standby_decoder_(allows_standby_decoder) {
  if (hint.size() <= kHeaderWordCount) return;
  const std::string_view bytes(reinterpret_cast<const char*>(&hint[kHeaderWordCount]),
                               std::min(hint[1], (hint.size() - kHeaderWordCount) * kWordSize));
  pb::SeekPointList list;
  if (base::hash_bytes(bytes) != hint[0] || !list.ParseFromArray(bytes.data(), bytes.size()))
    return;
  for (const pb::SeekPoint& point : list.points()) {
    if (!ByteStream::can_resume(point.stream())) continue;
    points_[{point.file_hash(), point.row_index()}] = std::make_shared<pb::SeekPoint>(point);
  }
}

SeekIndex::Point SeekIndex::find_point(uint64_t file_hash, uint64_t row_index) const {
  const std::lock_guard lock(mutex_);
  auto entry = points_.upper_bound({file_hash, row_index});
  return entry != points_.begin() && (--entry)->first.first == file_hash ? entry->second : nullptr;
}

void SeekIndex::add_used_point(const Point& point) {
  const std::lock_guard lock(mutex_);
  const Points::key_type key = {point->file_hash(), point->row_index()};
  points_[key] = used_points_[key] = point;
}

SeekHint SeekIndex::take_hint() {
  const std::lock_guard lock(mutex_);
  if (used_points_.empty()) return {};
  points_ = std::exchange(used_points_, {});
  size_t total_size = 0;
  for (const auto& [key, point] : points_) total_size += point->ByteSizeLong();
  // Beyond kMaxHintSize, the omitted points are spread evenly.
  pb::SeekPointList list;
  size_t visited_size = 0;
  size_t kept_size = 0;
  for (const auto& [key, point] : points_) {
    const size_t size = point->ByteSizeLong();
    visited_size += size;
    if ((kept_size + size) * total_size > visited_size * kMaxHintSize) continue;
    kept_size += size;
    *list.add_points() = *point;
  }
  if (list.points().empty()) return {};
  const std::string bytes = list.SerializeAsString();
  SeekHint hint = {base::hash_bytes(bytes), bytes.size()};
  hint.resize(kHeaderWordCount + (bytes.size() + kWordSize - 1) / kWordSize);
  bytes.copy(reinterpret_cast<char*>(&hint[kHeaderWordCount]), bytes.size());
  return hint;
}

}  // namespace spotps::data
