#include "object_store/cached_source.h"

#include <algorithm>
#include <list>
#include <map>

#include "base/curl_library.h"
#include "base/hash.h"
#include "object_store/process_local.h"
#include "object_store/range_request.h"

namespace spotps::object_store {
namespace {

// Small, because the unneeded Parquet columns between the needed ones should not be fetched.
constexpr uint64_t kAlignment = 16 << 10;
constexpr uint64_t kMaxRequestSize = 4 << 20;
constexpr uint64_t kCacheCapacity = 256 << 20;  // Two row groups as Spark writes them.
constexpr uint64_t kMaxUnreadSize = kCacheCapacity / 4 * 3;
constexpr uint64_t kMaxReadAheadSize = 2 << 20;

using Requests = std::vector<std::shared_ptr<RangeRequest>>;

struct CachedFile {
  FileInfo info;
  uint64_t hash;
  std::chrono::milliseconds retry_timeout;
};

// Holds disjoint requests, finished or not, and evicts the least recently used. Up to
// kMaxUnreadSize, those that were not read since their last prefetch are exempt. Thread-safe.
class RequestCache {
 public:
  // Returns consecutive requests that cover [begin, end), and starts those that are new.
  Requests acquire_requests(const CachedFile& file, uint64_t begin, uint64_t end,
                            bool is_prefetch) {
    end = std::min((end + kAlignment - 1) / kAlignment * kAlignment, file.info.byte_count);
    Requests requests;
    const std::lock_guard lock(mutex_);
    for (uint64_t offset = begin / kAlignment * kAlignment; offset < end;) {
      auto entry = entries_.upper_bound({file.hash, offset});
      const bool is_same_file = entry != entries_.end() && entry->first.first == file.hash;
      const uint64_t cached_offset = is_same_file ? entry->second.request->get_offset() : end;
      if (cached_offset > offset) {
        entry = add_entry(file, offset, std::min({end, cached_offset, offset + kMaxRequestSize}));
      } else if (entry->second.request->has_failed()) {
        remove_entry(entry);
        continue;
      }
      move_to_front(entry->second, is_prefetch ? unread_list_ : read_list_);
      requests.push_back(entry->second.request);
      offset = entry->first.second;
    }
    while (read_list_.byte_count + unread_list_.byte_count > kCacheCapacity) {
      const RecencyList& list =
          unread_list_.byte_count > kMaxUnreadSize ? unread_list_ : read_list_;
      remove_entry(entries_.find(list.keys.back()));
    }
    return requests;
  }

  // Returns how far to read beyond range: as far as the cached bytes before its missing end reach
  // back. Sequential reading, also by several threads in turn, thus needs few requests, and
  // scattered ranges fetch only their own bytes.
  uint64_t get_read_ahead_size(uint64_t file_hash, const PrefetchRange& range) {
    const std::lock_guard lock(mutex_);
    const auto is_cached = [&](uint64_t offset) {
      const auto entry = entries_.upper_bound({file_hash, offset});
      return entry != entries_.end() && entry->first.first == file_hash &&
             entry->second.request->get_offset() <= offset;
    };
    uint64_t offset = (range.end - 1) / kAlignment * kAlignment;
    if (is_cached(offset)) return 0;
    while (offset > range.begin && !is_cached(offset - kAlignment)) offset -= kAlignment;
    uint64_t size = 0;
    while (size < kMaxReadAheadSize && is_cached(offset - size - kAlignment)) size += kAlignment;
    return size;
  }

 private:
  using Key = std::pair<uint64_t, uint64_t>;  // The file's hash and the request's end offset.
  struct RecencyList {
    std::list<Key> keys;
    uint64_t byte_count = 0;
  };
  struct Entry {
    std::shared_ptr<RangeRequest> request;
    RecencyList* list;
    std::list<Key>::iterator recency;
  };
  using Entries = std::map<Key, Entry>;

  Entries::iterator add_entry(const CachedFile& file, uint64_t begin, uint64_t end) {
    auto request =
        std::make_shared<RangeRequest>(file.info, begin, end - begin, file.retry_timeout);
    request->start_transfer();
    read_list_.byte_count += end - begin;
    const Key key = read_list_.keys.emplace_front(file.hash, end);
    return entries_.emplace(key, Entry{std::move(request), &read_list_, read_list_.keys.begin()})
        .first;
  }

  static void move_to_front(Entry& entry, RecencyList& list) {
    entry.list->byte_count -= entry.request->get_size();
    list.byte_count += entry.request->get_size();
    list.keys.splice(list.keys.begin(), entry.list->keys, entry.recency);
    entry.list = &list;
  }

  void remove_entry(Entries::iterator entry) {
    entry->second.list->byte_count -= entry->second.request->get_size();
    entry->second.list->keys.erase(entry->second.recency);
    entries_.erase(entry);
  }

  std::mutex mutex_;
  Entries entries_;
  RecencyList read_list_;
  RecencyList unread_list_;
};

std::vector<PrefetchRange> merge_ranges(std::vector<PrefetchRange> ranges) {
  std::ranges::sort(ranges, {}, &PrefetchRange::begin);
  std::vector<PrefetchRange> merged;
  for (const PrefetchRange& range : ranges) {
    if (merged.empty() || range.begin > merged.back().end + kAlignment) merged.push_back(range);
    merged.back().end = std::max(merged.back().end, range.end);
  }
  return merged;
}

class CachedSource final : public ByteSource {
 public:
  explicit CachedSource(CachedFile file) : file_(std::move(file)) {}

  Status read_at(uint64_t offset, std::span<char> bytes) override {
    if (bytes.empty()) return {};
    for (const std::shared_ptr<RangeRequest>& request :
         get_process_local<RequestCache>().acquire_requests(file_, offset, offset + bytes.size(),
                                                            /*is_prefetch=*/false)) {
      ASSIGN_OR_RETURN(const std::string_view fetched, request->wait_for_bytes());
      const size_t size = fetched.copy(bytes.data(), bytes.size(), offset - request->get_offset());
      bytes = bytes.subspan(size);
      offset += size;
    }
    SPOTPS_CHECK(bytes.empty());
    return {};
  }

  void prefetch_ranges(std::vector<PrefetchRange> ranges) override {
    RequestCache& cache = get_process_local<RequestCache>();
    std::erase_if(ranges, [](const PrefetchRange& range) { return range.begin >= range.end; });
    for (PrefetchRange& range : ranges) {
      if (range.read_ahead_limit > range.end) {
        range.end = std::min(range.end + cache.get_read_ahead_size(file_.hash, range),
                             range.read_ahead_limit);
      }
    }
    ranges = merge_ranges(std::move(ranges));
    uint64_t total_size = 1;
    for (const PrefetchRange& range : ranges) total_size += range.end - range.begin;
    // More than half the cache could be evicted before it is read.
    const double share = std::min(1.0, kCacheCapacity / 2.0 / total_size);
    for (const PrefetchRange& range : ranges) {
      const auto size = static_cast<uint64_t>((range.end - range.begin) * share);
      cache.acquire_requests(file_, range.begin, range.begin + size, /*is_prefetch=*/true);
    }
  }

  size_t get_preferred_read_size() const override { return 2 * kMaxRequestSize; }

 private:
  const CachedFile file_;
};

}  // namespace

Result<std::unique_ptr<ByteSource>> open_cached_source(const FileInfo& file,
                                                       std::chrono::milliseconds retry_timeout) {
  RETURN_IF_ERROR(base::load_curl());
  const uint64_t hash =
      base::hash_bytes(fmt::format("{} {} {}", file.location, file.byte_count, file.version));
  return std::make_unique<CachedSource>(CachedFile{file, hash, retry_timeout});
}

}  // namespace spotps::object_store
