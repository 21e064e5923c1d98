#include "data/parquet/cached_source.h"

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <list>
#include <mutex>

#include "base/hash.h"
#include "base/ordered_tasks.h"

namespace spotps::data {

struct CachedSource::Block {
  using Key = std::pair<uint64_t, uint64_t>;  // The file's hash and the block's offset.

  uint64_t get_offset() const { return key.second; }

  Key key;
  std::atomic<bool> is_finished = false;  // The fields below are then immutable.
  Status status;
  std::string bytes;
};

namespace {

using Block = CachedSource::Block;

// Small, because the unneeded columns between the needed ones should not be fetched.
constexpr uint64_t kBlockSize = 16 << 10;
// Two row groups as Spark writes them.
constexpr size_t kMaxCachedBlockCount = (256 << 20) / kBlockSize;
constexpr size_t kMaxRequestBlockCount = (8 << 20) / kBlockSize;
constexpr uint64_t kMaxReadAheadSize = 2 << 20;

// Evicts the least recently used block. Thread-safe.
class BlockCache {
 public:
  // Returns the block, and whether the caller must fetch it.
  std::pair<std::shared_ptr<Block>, bool> acquire_block(Block::Key key) {
    const std::lock_guard lock(mutex_);
    auto [entry, is_new] = entries_.try_emplace(key);
    if (is_new) entry->second = blocks_.emplace(blocks_.begin());
    blocks_.splice(blocks_.begin(), blocks_, entry->second);
    std::shared_ptr<Block>& block = blocks_.front();
    const bool needs_fetch = is_new || (block->is_finished && !block->status.ok());
    if (needs_fetch) {
      block = std::make_shared<Block>();
      block->key = key;
    }
    if (blocks_.size() > kMaxCachedBlockCount) {
      entries_.erase(blocks_.back()->key);
      blocks_.pop_back();
    }
    return {block, needs_fetch};
  }

  // Returns how far to read beyond range: as far as the cached bytes before its missing end reach
  // back. Sequential reading, also by several threads in turn, thus needs few requests, and
  // scattered ranges fetch only their own pages.
  uint64_t get_read_ahead_size(uint64_t file_hash, const ByteRange& range) {
    const std::lock_guard lock(mutex_);
    const auto is_cached = [&](uint64_t offset) { return entries_.contains({file_hash, offset}); };
    uint64_t offset = (range.end - 1) / kBlockSize * kBlockSize;
    if (is_cached(offset)) return 0;
    while (offset > range.begin && !is_cached(offset - kBlockSize)) offset -= kBlockSize;
    uint64_t size = 0;
    while (size < kMaxReadAheadSize && is_cached(offset - size - kBlockSize)) size += kBlockSize;
    return size;
  }

 private:
  std::mutex mutex_;
  std::list<std::shared_ptr<Block>> blocks_;
  absl::flat_hash_map<Block::Key, std::list<std::shared_ptr<Block>>::iterator> entries_;
};

BlockCache& get_block_cache() {
  static auto* cache = new BlockCache;  // Reader threads may outlive static destructors.
  return *cache;
}

}  // namespace

CachedSource::CachedSource(const pb::InputFile& file)
    : file_(file),
      is_remote_(object_store::is_url(file.location())),
      file_hash_(base::hash_bytes(
          fmt::format("{} {} {}", file.location(), file.byte_count(), file.version()))),
      connections_(base::kIoThreadCount) {}

Status CachedSource::read_at(uint64_t offset, std::span<char> bytes) {
  if (bytes.empty()) return {};
  if (!is_remote_) return read_directly(offset, bytes, 0);
  const ByteRange range = {offset, offset + bytes.size()};
  ASSIGN_OR_RETURN(const Blocks blocks, acquire_blocks({&range, 1}));
  for (const std::shared_ptr<Block>& block : blocks) {
    block->is_finished.wait(false);
    RETURN_IF_ERROR(block->status);
    const size_t size = block->bytes.copy(bytes.data(), bytes.size(), offset - block->get_offset());
    bytes = bytes.subspan(size);
    offset += size;
  }
  return {};
}

Status CachedSource::prefetch_ranges(std::span<const ByteRange> ranges) {
  std::vector<ByteRange> fetched_ranges;
  uint64_t total_size = 1;
  for (ByteRange range : ranges) {
    if (range.begin == range.end) continue;
    const uint64_t end = range.end + get_block_cache().get_read_ahead_size(file_hash_, range);
    range.end = std::max(range.end, std::min(end, range.read_ahead_limit));
    fetched_ranges.push_back(range);
    total_size += range.end - range.begin;
  }
  // More than half the cache could be evicted before it is read.
  const double share = std::min(1.0, kMaxCachedBlockCount * kBlockSize / 2.0 / total_size);
  for (ByteRange& range : fetched_ranges) {
    range.end = range.begin + static_cast<uint64_t>((range.end - range.begin) * share);
  }
  return acquire_blocks(fetched_ranges).status();
}

Result<CachedSource::Blocks> CachedSource::acquire_blocks(std::span<const ByteRange> ranges) {
  Blocks blocks;
  std::vector<Blocks> requests;
  for (const ByteRange& range : ranges) {
    for (uint64_t offset = range.begin / kBlockSize * kBlockSize; offset < range.end;
         offset += kBlockSize) {
      const auto [block, needs_fetch] = get_block_cache().acquire_block({file_hash_, offset});
      blocks.push_back(block);
      if (!needs_fetch) continue;
      if (requests.empty() || requests.back().size() == kMaxRequestBlockCount ||
          requests.back().back()->get_offset() + kBlockSize != offset) {
        requests.emplace_back();
      }
      requests.back().push_back(block);
    }
  }
  Status status;
  if (requests.size() == 1) status = fetch_blocks(requests.front(), 0);
  if (requests.size() > 1) {
    status =
        base::run_ordered_tasks(requests.size(), std::min(requests.size(), connections_.size()),
                                [&](uint64_t index, int thread_index) -> Result<base::Completion> {
                                  RETURN_IF_ERROR(fetch_blocks(requests[index], thread_index));
                                  return base::Completion([] { return Status(); });
                                });
  }
  if (status.ok()) return blocks;
  for (const Blocks& request : requests) {
    for (const std::shared_ptr<Block>& block : request) {
      if (block->is_finished) continue;
      block->status = status;
      block->is_finished = true;
      block->is_finished.notify_all();
    }
  }
  return status;
}

// blocks are consecutive.
Status CachedSource::fetch_blocks(std::span<const std::shared_ptr<Block>> blocks,
                                  int connection_index) {
  const uint64_t offset = blocks.front()->get_offset();
  std::string bytes(std::min(blocks.size() * kBlockSize, file_.byte_count() - offset), '\0');
  RETURN_IF_ERROR(read_directly(offset, bytes, connection_index));
  for (const std::shared_ptr<Block>& block : blocks) {
    block->bytes.assign(bytes, block->get_offset() - offset, kBlockSize);
    block->is_finished = true;
    block->is_finished.notify_all();
  }
  return {};
}

Status CachedSource::read_directly(uint64_t offset, std::span<char> bytes, int connection_index) {
  std::unique_ptr<object_store::ByteSource>& connection = connections_[connection_index];
  if (!connection) {
    ASSIGN_OR_RETURN(connection, open_input_file(file_));
  }
  return connection->read_at(offset, bytes);
}

}  // namespace spotps::data
