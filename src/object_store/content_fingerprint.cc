#include "object_store/content_fingerprint.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <utility>

#include "base/hash.h"
#include "base/ordered_tasks.h"

namespace spotps::object_store {
namespace {

// A reader of a copy hashes whole segments. Their number bounds the size of the manifest.
constexpr uint64_t kMinSegmentBytes = 32 << 20;
constexpr uint64_t kMaxFullSegmentCount = 4096;
// Stored manifests depend on these three.
constexpr uint64_t kBlockBytes = 256 << 10;
constexpr uint64_t kSampleBytes = 4 << 10;
constexpr uint64_t kSampleCount = 16;

int64_t get_status_change_delay_ns(const struct stat& attributes) {
  const auto convert_to_nanoseconds = [](const timespec& time) {
    return static_cast<uint64_t>(time.tv_sec) * 1'000'000'000 + time.tv_nsec;
  };
  return static_cast<int64_t>(convert_to_nanoseconds(attributes.st_ctim) -
                              convert_to_nanoseconds(attributes.st_mtim));
}

// Archives and some file systems keep fewer decimals than file.version has.
bool has_modification_time(const FileInfo& file, std::string_view time) {
  return file.version.starts_with(time.substr(0, time.find_last_not_of('0') + 1));
}

// Returns a span with the hash of each segment.
auto get_segment_hashes(auto& fingerprint) {
  return fingerprint.segment_hashes.empty() ? std::span(&fingerprint.hash, 1)
                                            : std::span(fingerprint.segment_hashes);
}

uint64_t count_blocks(const FileInfo& file) {
  return file.fingerprint.sample_time_ms != 0 ? kSampleCount : file.byte_count / kBlockBytes + 1;
}

uint64_t count_blocks_per_segment(const FileInfo& file) {
  return (count_blocks(file) - 1) / get_segment_hashes(file.fingerprint).size() + 1;
}

uint64_t find_segment_index(const FileInfo& file, uint64_t offset) {
  if (file.fingerprint.segment_hashes.empty()) return 0;
  return offset / kBlockBytes / count_blocks_per_segment(file);
}

Result<uint64_t> hash_segment(const FileInfo& file, base::File& handle, uint64_t segment_index) {
  const bool is_sampled = file.fingerprint.sample_time_ms != 0;
  const uint64_t first_index = segment_index * count_blocks_per_segment(file);
  const uint64_t end_index =
      std::min(first_index + count_blocks_per_segment(file), count_blocks(file));
  std::vector<std::byte> block;
  uint64_t hash_sum = 0;
  for (uint64_t index = first_index; index < end_index; ++index) {
    const uint64_t offset = is_sampled
                                ? (file.byte_count - kSampleBytes) * index / (kSampleCount - 1)
                                : index * kBlockBytes;
    block.resize(std::min(is_sampled ? kSampleBytes : kBlockBytes, file.byte_count - offset));
    RETURN_IF_ERROR(handle.read_at(offset, block));
    hash_sum += base::hash_bytes(block, index);
  }
  return hash_sum | 1;
}

// Threads that need the same segment wait for one verification.
Result<bool> verify_segment(const FileInfo& file, base::File& handle, const struct stat& attributes,
                            uint64_t segment_index) {
  struct Verification {
    std::mutex mutex;
    bool is_match = false;
  };
  const uint64_t expected_hash = get_segment_hashes(file.fingerprint)[segment_index];
  auto key = std::tuple(expected_hash, segment_index, file.location, get_change_key(attributes));
  static std::mutex mutex;
  static std::map<decltype(key), Verification> verifications;
  std::unique_lock map_lock(mutex);
  Verification& verification = verifications[std::move(key)];
  map_lock.unlock();
  const std::lock_guard lock(verification.mutex);
  if (verification.is_match) return true;
  ASSIGN_OR_RETURN(const uint64_t hash, hash_segment(file, handle, segment_index));
  verification.is_match = hash == expected_hash;
  return verification.is_match;
}

}  // namespace

Status add_fingerprints(std::span<FileInfo> files) {
  for (FileInfo& file : files) file.fingerprint = {};
  return complete_fingerprints(files, {});
}

Status complete_fingerprints(std::span<FileInfo> files, const std::stop_token& stop_token) {
  uint64_t local_byte_count = 0;
  for (const FileInfo& file : files) {
    if (!is_url(file.location)) local_byte_count += file.byte_count;
  }
  const uint64_t segment_bytes =
      std::max(kMinSegmentBytes, local_byte_count / kMaxFullSegmentCount);
  std::vector<std::pair<FileInfo*, uint64_t>> segments;
  for (FileInfo& file : files) {
    if (is_url(file.location)) continue;
    const uint64_t segment_count = file.byte_count / segment_bytes + 1;
    const std::span hashes = get_segment_hashes(file.fingerprint);
    if (hashes.size() == segment_count && hashes[0] != 0 && file.fingerprint.sample_time_ms == 0) {
      continue;
    }
    file.fingerprint = {};
    if (segment_count > 1) file.fingerprint.segment_hashes.resize(segment_count);
    for (uint64_t index = 0; index < segment_count; ++index) segments.emplace_back(&file, index);
  }
  if (segments.empty()) return {};
  const int thread_count = std::min<size_t>(segments.size(), base::kIoThreadCount);
  return base::run_parallel_tasks(segments.size(), thread_count, [&](uint64_t index) -> Status {
    if (stop_token.stop_requested()) return {ErrorCode::kAborted, "interrupted"};
    const auto [file, segment_index] = segments[index];
    if (segment_index == 0) {
      struct stat attributes {};
      if (::stat(file->location.c_str(), &attributes) != 0) {
        return make_errno_error("open", file->location);
      }
      file->fingerprint.status_change_delay_ns = get_status_change_delay_ns(attributes);
    }
    ASSIGN_OR_RETURN(const auto handle, base::get_posix_file_system().open_file(
                                            file->location, base::OpenMode::kRead));
    ASSIGN_OR_RETURN(get_segment_hashes(file->fingerprint)[segment_index],
                     hash_segment(*file, *handle, segment_index));
    return {};
  });
}

std::string format_version(const struct stat& attributes) {
  return fmt::format("{}.{:09}", attributes.st_mtim.tv_sec, attributes.st_mtim.tv_nsec);
}

Result<bool> matches_fingerprint(const FileInfo& file, base::File& handle,
                                 const struct stat& attributes, ByteRange range) {
  if (std::cmp_not_equal(attributes.st_size, file.byte_count)) return false;
  const ContentFingerprint& fingerprint = file.fingerprint;
  const std::string version = format_version(attributes);
  if (get_segment_hashes(fingerprint).front() == 0) return version == file.version;
  if (version == file.version &&
      get_status_change_delay_ns(attributes) == fingerprint.status_change_delay_ns) {
    return true;
  }
  if (fingerprint.sample_time_ms != 0 && !has_modification_time(file, version)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} changed during the job, or is a copy that is too large to verify: its "
                      "modification time is {}; expected {}. Copy input with cp -p or rsync -t",
                      file.location, version, file.version);
  }
  const uint64_t end_offset = std::min(range.end, file.byte_count);
  if (range.begin >= end_offset) return true;
  for (uint64_t index = find_segment_index(file, range.begin);
       index <= find_segment_index(file, end_offset - 1); ++index) {
    ASSIGN_OR_RETURN(const bool is_match, verify_segment(file, handle, attributes, index));
    if (!is_match) return false;
  }
  return true;
}

}  // namespace spotps::object_store
