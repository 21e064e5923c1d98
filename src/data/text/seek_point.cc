#include "data/text/seek_point.h"

#include <algorithm>

#include "base/hash.h"
#include "data/byte_stream.h"

namespace spotps::data {
namespace {

// A hint has the hash and the size of a serialized SeekPoint, and then its bytes.
constexpr size_t kHeaderWordCount = 2;
constexpr size_t kWordSize = sizeof(uint64_t);
constexpr size_t kMaxPointSize = 3 << 20;

uint64_t hash_file(const pb::InputFile& file) {
  return base::hash_bytes(
      fmt::format("{} {} {}", file.location(), file.byte_count(), file.version()));
}

}  // namespace

SeekHint encode_seek_point(const pb::InputFile& file, pb::SeekPoint point) {
  point.set_file_hash(hash_file(file));
  const std::string bytes = point.SerializeAsString();
  if (bytes.size() > kMaxPointSize) return {};
  SeekHint hint = {base::hash_bytes(bytes), bytes.size()};
  hint.resize(kHeaderWordCount + (bytes.size() + kWordSize - 1) / kWordSize);
  bytes.copy(reinterpret_cast<char*>(&hint[kHeaderWordCount]), bytes.size());
  return hint;
}

std::optional<pb::SeekPoint> decode_seek_point(const pb::InputFile& file, const SeekHint& hint) {
  if (hint.size() <= kHeaderWordCount) return std::nullopt;
  const std::string_view bytes(reinterpret_cast<const char*>(&hint[kHeaderWordCount]),
                               std::min(hint[1], (hint.size() - kHeaderWordCount) * kWordSize));
  pb::SeekPoint point;
  if (base::hash_bytes(bytes) != hint[0] || !point.ParseFromString(std::string(bytes)) ||
      point.file_hash() != hash_file(file) || !ByteStream::can_resume(point.stream())) {
    return std::nullopt;
  }
  return point;
}

}  // namespace spotps::data
