#include "object_store/content_fingerprint.h"

#include <algorithm>
#include <atomic>
#include <ctime>
#include <mutex>
#include <set>
#include <tuple>
#include <utility>

#include "base/file_system.h"
#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "object_store/byte_source.h"

namespace spotps::object_store {
namespace {

// Divided evenly among the files. A file that exceeds its share is sampled.
constexpr uint64_t kMaxHashedBytes = 256 << 20;
// Stored manifests depend on these three.
constexpr uint64_t kBlockBytes = 256 << 10;
constexpr uint64_t kSampleBytes = 4 << 10;
constexpr uint64_t kSampleCount = 16;

uint64_t convert_to_milliseconds(const timespec& time) {
  return std::max<int64_t>(time.tv_sec, 0) * 1000 + time.tv_nsec / 1'000'000;
}

// Archives and some file systems keep fewer decimals than file.version has.
bool has_modification_time(const FileInfo& file, std::string_view time) {
  return file.version.starts_with(time.substr(0, time.find_last_not_of('0') + 1));
}

Result<uint64_t> hash_contents(const FileInfo& file, int max_thread_count) {
  const bool is_sampled = file.fingerprint.sample_time_ms != 0;
  const uint64_t block_bytes = is_sampled ? kSampleBytes : kBlockBytes;
  const uint64_t block_count = is_sampled ? kSampleCount : file.byte_count / kBlockBytes + 1;
  const int thread_count = std::clamp<int>(block_count / kSampleCount, 1, max_thread_count);
  std::atomic<uint64_t> hash_sum = 0;
  const auto hash_blocks = [&](uint64_t thread_index) -> Status {
    ASSIGN_OR_RETURN(const auto handle,
                     base::get_posix_file_system().open_file(file.location, base::OpenMode::kRead));
    std::vector<std::byte> block;
    for (uint64_t index = thread_index; index < block_count; index += thread_count) {
      const uint64_t offset = is_sampled
                                  ? (file.byte_count - kSampleBytes) * index / (kSampleCount - 1)
                                  : index * kBlockBytes;
      block.resize(std::min(block_bytes, file.byte_count - offset));
      RETURN_IF_ERROR(handle->read_at(offset, block));
      hash_sum += base::hash_bytes(block, index);
    }
    return {};
  };
  RETURN_IF_ERROR(thread_count == 1
                      ? hash_blocks(0)
                      : base::run_parallel_tasks(thread_count, thread_count, hash_blocks));
  return hash_sum | 1;
}

}  // namespace

Status add_fingerprints(std::span<FileInfo> files) {
  if (files.empty()) return {};
  const uint64_t max_unsampled_bytes =
      std::max(kMaxHashedBytes / files.size(), kSampleCount * kSampleBytes);
  timespec now{};
  ::clock_gettime(CLOCK_REALTIME_COARSE, &now);  // The clock of modification times.
  const int thread_count = std::min<size_t>(files.size(), base::kIoThreadCount);
  return base::run_parallel_tasks(files.size(), thread_count, [&](uint64_t index) -> Status {
    FileInfo& file = files[index];
    if (is_url(file.location)) return {};
    if (file.byte_count > max_unsampled_bytes) {
      file.fingerprint.sample_time_ms = convert_to_milliseconds(now);
    }
    ASSIGN_OR_RETURN(file.fingerprint.hash,
                     hash_contents(file, base::kIoThreadCount / thread_count));
    return {};
  });
}

Result<bool> matches_fingerprint(const FileInfo& file, const struct stat& attributes) {
  const auto [expected_hash, sample_time_ms] = file.fingerprint;
  if (expected_hash == 0 || std::cmp_not_equal(attributes.st_size, file.byte_count)) return false;
  const std::string time =
      fmt::format("{}.{:09}", attributes.st_mtim.tv_sec, attributes.st_mtim.tv_nsec);
  if (sample_time_ms != 0 && !has_modification_time(file, time)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} changed during the job, or is a copy that is too large to verify: its "
                      "modification time is {}; expected {}. Copy input with cp -p or rsync -t",
                      file.location, time, file.version);
  }
  auto key =
      std::tuple(file.location, expected_hash, attributes.st_ctim.tv_sec,
                 attributes.st_ctim.tv_nsec, attributes.st_mtim.tv_sec, attributes.st_mtim.tv_nsec);
  static std::mutex mutex;
  static std::set<decltype(key)> verified_copies;
  const std::lock_guard lock(mutex);
  if (verified_copies.contains(key)) return true;
  ASSIGN_OR_RETURN(const uint64_t hash, hash_contents(file, 1));
  if (hash == expected_hash) verified_copies.insert(std::move(key));
  return hash == expected_hash;
}

}  // namespace spotps::object_store
