#include "data/url_segments.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>

#include "base/hash.h"
#include "data/input_files.h"

namespace spotps::data {
namespace {

// A segment's hash is the sum of those of its blocks. Stored jobs depend on it.
constexpr uint64_t kBlockBytes = 16 << 10;
// Bounds the size of the manifest, beyond one hash for each file.
constexpr uint64_t kMaxFullSegmentCount = 8192;
constexpr uint64_t kMaxReadBytes = 4 << 20;

class VerifyingSource final : public object_store::ByteSource {
 public:
  VerifyingSource(const pb::InputFile& file, std::unique_ptr<ByteSource> source)
      : source_(std::move(source)),
        location_(object_store::redact_location(file.location())),
        byte_count_(file.byte_count()),
        segment_bytes_(file.url_segment_bytes()),
        segment_hashes_(file.url_segment_hashes().begin(), file.url_segment_hashes().end()) {}

  Status read_at(uint64_t offset, std::span<char> bytes) override {
    while (!bytes.empty()) {
      const uint64_t segment_index = offset / segment_bytes_;
      RETURN_IF_ERROR(verify_segments(segment_index, (offset + bytes.size() - 1) / segment_bytes_));
      const uint64_t begin = offset / kBlockBytes * kBlockBytes;
      const uint64_t end = ((offset + bytes.size() - 1) / kBlockBytes + 1) * kBlockBytes;
      ASSIGN_OR_RETURN(const std::vector<uint64_t> hashes,
                       read_blocks(begin, std::min(end, get_segment_end(segment_index))));
      // A second request for the same bytes may get others.
      const auto expected_hashes =
          block_hashes_[segment_index].begin() + begin % segment_bytes_ / kBlockBytes;
      if (!std::equal(hashes.begin(), hashes.end(), expected_hashes)) return make_change_error();
      const size_t size = blocks_.copy(bytes.data(), bytes.size(), offset - begin);
      bytes = bytes.subspan(size);
      offset += size;
    }
    return {};
  }

  // Extends the ranges to whole segments, whose remainders would otherwise be fetched serially.
  void prefetch_ranges(std::vector<object_store::ByteRange> ranges) override {
    std::vector<object_store::ByteRange> extended_ranges;
    for (const auto [begin, end] : ranges) {
      if (begin >= end) continue;
      object_store::ByteRange range = {begin / segment_bytes_ * segment_bytes_,
                                       get_segment_end((end - 1) / segment_bytes_)};
      if (!extended_ranges.empty() && range.begin >= extended_ranges.back().begin) {
        range.begin = std::max(range.begin, extended_ranges.back().end);
      }
      if (range.begin < range.end) extended_ranges.push_back(range);
    }
    source_->prefetch_ranges(std::move(extended_ranges));
  }
  uint64_t get_prefetch_capacity() const override { return source_->get_prefetch_capacity(); }
  size_t get_preferred_read_size() const override { return source_->get_preferred_read_size(); }

 private:
  uint64_t get_segment_end(uint64_t segment_index) const {
    return std::min((segment_index + 1) * segment_bytes_, byte_count_);
  }

  Status make_change_error() const {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} changed during the job: it has other bytes", location_);
  }

  // Reads at most kMaxReadBytes into blocks_, and returns their hashes.
  Result<std::vector<uint64_t>> read_blocks(uint64_t begin, uint64_t end) {
    blocks_.resize(std::min(end - begin, kMaxReadBytes));
    RETURN_IF_ERROR(source_->read_at(begin, blocks_));
    return hash_url_blocks(begin, blocks_);
  }

  // Verifies first_index, and in the same reads the unverified segments that directly follow it, up
  // to last_index.
  Status verify_segments(uint64_t first_index, uint64_t last_index) {
    if (block_hashes_.contains(first_index)) return {};
    if (last_index >= segment_hashes_.size()) return make_change_error();
    uint64_t end_index = first_index + 1;
    while (end_index <= last_index && !block_hashes_.contains(end_index)) ++end_index;
    std::vector<uint64_t> hashes;
    const uint64_t end = get_segment_end(end_index - 1);
    for (uint64_t offset = first_index * segment_bytes_; offset < end; offset += kMaxReadBytes) {
      ASSIGN_OR_RETURN(const std::vector<uint64_t> next_hashes, read_blocks(offset, end));
      hashes.insert(hashes.end(), next_hashes.begin(), next_hashes.end());
    }
    std::span<const uint64_t> remaining_hashes = hashes;
    for (uint64_t index = first_index; index < end_index; ++index) {
      const auto segment =
          remaining_hashes.first(std::min(segment_bytes_ / kBlockBytes, remaining_hashes.size()));
      remaining_hashes = remaining_hashes.subspan(segment.size());
      if (std::reduce(segment.begin(), segment.end()) != segment_hashes_[index]) {
        return make_change_error();
      }
      block_hashes_[index].assign(segment.begin(), segment.end());
    }
    return {};
  }

  const std::unique_ptr<ByteSource> source_;
  const std::string location_;
  const uint64_t byte_count_;
  const uint64_t segment_bytes_;
  const std::vector<uint64_t> segment_hashes_;
  absl::flat_hash_map<uint64_t, std::vector<uint64_t>> block_hashes_;  // By verified segment.
  std::string blocks_;
};

}  // namespace

void plan_url_segments(std::span<pb::InputFile* const> files) {
  uint64_t byte_count = 0;
  for (const pb::InputFile* file : files) {
    if (lacks_version(*file)) byte_count += file->byte_count();
  }
  for (pb::InputFile* file : files) {
    if (lacks_version(*file)) plan_file_segments(byte_count / kMaxFullSegmentCount + 1, *file);
  }
}

void plan_file_segments(uint64_t min_segment_bytes, pb::InputFile& file) {
  const uint64_t segment_bytes = (min_segment_bytes + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
  file.set_url_segment_bytes(segment_bytes);
  file.clear_url_segment_hashes();
  file.mutable_url_segment_hashes()->Resize(
      static_cast<int>((file.byte_count() + segment_bytes - 1) / segment_bytes), 0);
}

std::vector<uint64_t> hash_url_blocks(uint64_t offset, std::string_view bytes) {
  std::vector<uint64_t> hashes;
  for (size_t begin = 0; begin < bytes.size(); begin += kBlockBytes) {
    hashes.push_back(base::hash_bytes(bytes.substr(begin, kBlockBytes), offset + begin));
  }
  return hashes;
}

void add_url_block_hashes(uint64_t offset, std::span<const uint64_t> hashes, pb::InputFile& file) {
  if (file.url_segment_hashes().empty()) return;
  for (const uint64_t hash : hashes) {
    (*file.mutable_url_segment_hashes())[static_cast<int>(offset / file.url_segment_bytes())] +=
        hash;
    offset += kBlockBytes;
  }
}

std::unique_ptr<object_store::ByteSource> make_verifying_source(
    const pb::InputFile& file, std::unique_ptr<object_store::ByteSource> source) {
  if (file.url_segment_hashes().empty() || file.url_segment_bytes() == 0) return source;
  return std::make_unique<VerifyingSource>(file, std::move(source));
}

}  // namespace spotps::data
