#include "object_store/read_buffer.h"

#include <algorithm>

#include "base/curl_library.h"
#include "base/hash.h"
#include "object_store/local_files.h"
#include "object_store/process_local.h"
#include "object_store/range_request.h"
#include "object_store/retry_policy.h"
#include "object_store/transfer_window.h"

namespace spotps::object_store {
namespace {

constexpr uint64_t kSharedCapacity = 512 << 20;
// Small, because the unneeded Parquet columns between the needed ones should not be fetched.
constexpr uint64_t kMinRequestSize = 16 << 10;
constexpr uint64_t kMaxRequestSize = TransferWindow::kMaxRequestSize;
// A reader starts by taking up to this much of each range, such as a dictionary and a page.
constexpr uint64_t kFirstReadSize = 2 << 20;
constexpr size_t kCopySize = 256 << 10;  // Fits the L2 cache.
// The prefixes of an awaited buffer's ranges. The first usually holds a Parquet column's dictionary
// and first pages, and the second lasts until the rest has arrived.
constexpr double kUrgentFraction = 0.15;
constexpr double kEarlyFraction = 0.4;
constexpr uint64_t kMinPrefixSize = 128 << 10;

std::vector<ByteRange> merge_ranges(std::vector<ByteRange> ranges) {
  std::ranges::sort(ranges, {}, &ByteRange::begin);
  std::vector<ByteRange> merged;
  for (const ByteRange& range : ranges) {
    if (merged.empty() || range.begin > merged.back().end + kMinRequestSize)
      merged.push_back(range);
    merged.back().end = std::max(merged.back().end, range.end);
  }
  return merged;
}

// Returns the requests for ranges that are read side by side, in the order of their use. Unless all
// fit into half of capacity, they are so short that every range can have several.
std::vector<ByteRange> plan_requests(std::vector<ByteRange> ranges, uint64_t capacity) {
  std::erase_if(ranges, [](const ByteRange& range) { return range.begin >= range.end; });
  uint64_t total_size = 0;
  for (const ByteRange& range : ranges) total_size += range.end - range.begin;
  uint64_t request_size = kMaxRequestSize;
  if (total_size <= capacity / 2) {
    ranges = merge_ranges(std::move(ranges));
  } else {
    request_size = std::clamp(capacity / 4 / ranges.size(), kMinRequestSize, kMaxRequestSize);
  }
  std::multimap<double, ByteRange> requests_by_progress;
  for (const auto [begin, end] : ranges) {
    for (uint64_t offset = begin; offset < end; offset += request_size) {
      requests_by_progress.emplace(
          static_cast<double>(std::max(offset - begin, kFirstReadSize) - kFirstReadSize) /
              (end - begin),
          ByteRange{offset, std::min(offset + request_size, end)});
    }
  }
  std::vector<ByteRange> requests;
  requests.reserve(requests_by_progress.size());
  for (const auto& [progress, range] : requests_by_progress) requests.push_back(range);
  return requests;
}

// Returns whether separate requests for the start of each range are worth their cost.
bool has_long_ranges(const std::vector<ByteRange>& ranges) {
  uint64_t total_size = 0;
  for (const auto [begin, end] : ranges) total_size += std::max(end, begin) - begin;
  return ranges.size() > 1 &&
         total_size >= std::max(2 * kMaxRequestSize, 4 * kMinPrefixSize * ranges.size());
}

ByteRange get_prefix(ByteRange range, double fraction) {
  const uint64_t size = std::max(range.end, range.begin) - range.begin;
  return {range.begin,
          range.begin + std::min(std::max<uint64_t>(fraction * size, kMinPrefixSize), size)};
}

struct SharedBufferReference {
  std::mutex mutex;
  std::weak_ptr<ReadBuffer> buffer;
};

}  // namespace

class ReadBuffer::Source final : public ByteSource {
 public:
  Source(std::shared_ptr<ReadBuffer> buffer, const FileInfo& file)
      : buffer_(std::move(buffer)),
        file_(file),
        file_hash_(base::hash_bytes(
            fmt::format("{} {} {}", file.location, file.byte_count, file.version))) {}

  ~Source() override { buffer_->close_source(*this); }

  const FileInfo& get_file() const { return file_; }
  uint64_t get_file_hash() const { return file_hash_; }

  Status read_at(uint64_t offset, std::span<char> bytes) override {
    if (bytes.empty()) return {};
    ASSIGN_OR_RETURN(const auto requests,
                     buffer_->acquire_requests(*this, {offset, offset + bytes.size()}));
    for (const std::shared_ptr<RangeRequest>& request : requests) {
      ASSIGN_OR_RETURN(const std::string_view fetched,
                       request->wait_for_bytes(offset, bytes.size()));
      const size_t size = fetched.copy(bytes.data(), bytes.size());
      bytes = bytes.subspan(size);
      offset += size;
    }
    SPOTPS_CHECK(bytes.empty());
    return {};
  }

  void prefetch_ranges(std::vector<ByteRange> ranges) override {
    for (ByteRange& range : ranges) range.end = std::min(range.end, file_.byte_count);
    buffer_->queue_ranges(*this, ranges);
  }

  uint64_t get_prefetch_capacity() const override { return buffer_->get_prefetch_capacity(); }
  size_t get_preferred_read_size() const override { return kCopySize; }

 private:
  const std::shared_ptr<ReadBuffer> buffer_;
  const FileInfo file_;
  const uint64_t file_hash_;
};

std::shared_ptr<ReadBuffer> ReadBuffer::get_shared_buffer() {
  SharedBufferReference& reference = get_process_local<SharedBufferReference>();
  const std::lock_guard lock(reference.mutex);
  std::shared_ptr<ReadBuffer> buffer = reference.buffer.lock();
  if (!buffer) {
    reference.buffer = buffer = std::make_shared<ReadBuffer>(kSharedCapacity, std::nullopt);
  }
  return buffer;
}

Result<std::unique_ptr<ByteSource>> ReadBuffer::open_source(const FileInfo& file) {
  if (!is_url(file.location)) return open_local_file(file);
  RETURN_IF_ERROR(base::load_curl());
  return std::make_unique<Source>(shared_from_this(), file);
}

bool ReadBuffer::is_fetching() {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(blocks_, [](const auto& entry) {
    return entry.second.request && !entry.second.request->is_finished();
  });
}

void ReadBuffer::cancel_reads() {
  const std::lock_guard lock(mutex_);
  is_cancelled_ = true;
  for (const auto& [key, block] : blocks_) {
    if (block.request) block.request->cancel_transfer();
  }
}

void ReadBuffer::queue_ranges(const Source& source, const std::vector<ByteRange>& ranges) {
  const std::vector<ByteRange> requests = plan_requests(ranges, capacity_);
  const std::lock_guard lock(mutex_);
  if (has_long_ranges(ranges) && std::exchange(is_awaited_, false)) {
    for (const ByteRange& range : ranges) {
      for (Block* block : cover_range(source, get_prefix(range, kUrgentFraction)))
        block->is_urgent = true;
    }
    for (const ByteRange& range : ranges) cover_range(source, get_prefix(range, kEarlyFraction));
  }
  for (const ByteRange& range : requests) cover_range(source, range);
  start_queued_requests();
}

Result<std::vector<std::shared_ptr<RangeRequest>>> ReadBuffer::acquire_requests(
    const Source& source, ByteRange range) {
  const std::lock_guard lock(mutex_);
  if (is_cancelled_) return Status(ErrorCode::kAborted, "interrupted");
  std::vector<std::shared_ptr<RangeRequest>> requests;
  const size_t queued_count = queued_blocks_.keys.size();
  for (Block* block : cover_range(source, range)) {
    if (!block->request || block->request->has_failed()) start_request(*block, source);
    move_block(*block, read_blocks_);
    requests.push_back(block->request);
  }
  // A reader that reaches its queued blocks has skipped its unread ones.
  if (queued_blocks_.keys.size() < queued_count) mark_blocks_read(source);
  start_queued_requests();
  return requests;
}

void ReadBuffer::close_source(const Source& source) {
  const std::lock_guard lock(mutex_);
  for (auto key = queued_blocks_.keys.begin(); key != queued_blocks_.keys.end();) {
    if (Block& block = blocks_.at(*key++); block.source == &source) remove_block(block);
  }
  mark_blocks_read(source);
  start_queued_requests();
}

// Returns the consecutive blocks that cover range, and queues new ones for its gaps.
std::vector<ReadBuffer::Block*> ReadBuffer::cover_range(const Source& source, ByteRange range) {
  std::vector<Block*> blocks;
  for (uint64_t offset = range.begin; offset < range.end; offset = blocks.back()->range.end) {
    auto entry = blocks_.upper_bound({source.get_file_hash(), offset});
    const bool is_same_file =
        entry != blocks_.end() && entry->first.first == source.get_file_hash();
    const uint64_t gap_end =
        is_same_file ? entry->second.range.begin : source.get_file().byte_count;
    if (offset < gap_end) {
      const uint64_t size = std::clamp(range.end - offset, kMinRequestSize, kMaxRequestSize);
      const Key key(source.get_file_hash(), std::min(offset + size, gap_end));
      queued_blocks_.byte_count += key.second - offset;
      const auto position = queued_blocks_.keys.insert(queued_blocks_.keys.end(), key);
      entry = blocks_.emplace_hint(
          entry, key, Block{{offset, key.second}, &source, nullptr, &queued_blocks_, position});
    }
    blocks.push_back(&entry->second);
  }
  return blocks;
}

void ReadBuffer::start_request(Block& block, const Source& source) {
  block.request = std::make_shared<RangeRequest>(
      source.get_file(), block.range.begin, block.range.end - block.range.begin,
      retry_timeout_.value_or(get_outage_timeout()), rank_, block.is_urgent);
}

void ReadBuffer::start_queued_requests() {
  while (!is_cancelled_ && !queued_blocks_.keys.empty() &&
         unread_blocks_.byte_count < get_prefetch_capacity()) {
    Block& block = blocks_.at(queued_blocks_.keys.front());
    start_request(block, *block.source);
    move_block(block, unread_blocks_);
  }
  while (!read_blocks_.keys.empty() &&
         read_blocks_.byte_count + unread_blocks_.byte_count > capacity_) {
    remove_block(blocks_.at(read_blocks_.keys.front()));
  }
}

void ReadBuffer::mark_blocks_read(const Source& source) {
  for (auto key = unread_blocks_.keys.begin(); key != unread_blocks_.keys.end();) {
    if (Block& block = blocks_.at(*key++); block.source == &source) move_block(block, read_blocks_);
  }
}

void ReadBuffer::move_block(Block& block, BlockList& list) {
  block.list->byte_count -= block.range.end - block.range.begin;
  list.byte_count += block.range.end - block.range.begin;
  list.keys.splice(list.keys.end(), block.list->keys, block.list_position);
  block.list = &list;
}

void ReadBuffer::remove_block(Block& block) {
  const Key key = *block.list_position;
  block.list->byte_count -= block.range.end - block.range.begin;
  block.list->keys.erase(block.list_position);
  blocks_.erase(key);
}

}  // namespace spotps::object_store
