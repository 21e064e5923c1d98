#pragma once

#include <chrono>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "object_store/byte_source.h"

namespace spotps::object_store {

class RangeRequest;

// The fetched bytes of a group of readers, such as those of one split. It requests prefetched
// ranges in order, up to half its capacity ahead of the readers, and keeps the bytes that they have
// read until it needs the space. Thread-safe.
class ReadBuffer : public std::enable_shared_from_this<ReadBuffer> {
 public:
  // The requests of the buffer with the lowest rank are sent first.
  // Without retry_timeout, each request takes the process's current outage timeout.
  ReadBuffer(uint64_t capacity, std::optional<std::chrono::milliseconds> retry_timeout,
             uint64_t rank = 0)
      : capacity_(capacity), retry_timeout_(retry_timeout), rank_(rank) {}

  // Returns the buffer of all readers that have none of their own. It is freed with its last
  // reference, so a caller that reads the same bytes in several steps holds it meanwhile.
  static std::shared_ptr<ReadBuffer> get_shared_buffer();

  // The source holds a reference to the buffer. A local file is read directly.
  Result<std::unique_ptr<ByteSource>> open_source(const FileInfo& file);

  uint64_t get_prefetch_capacity() const { return capacity_ / 2; }

  // Has the first large prefetch request the start of each of its ranges before the rest of any. A
  // reader of all ranges then begins sooner, at the cost of two more requests for each range.
  void mark_awaited() { is_awaited_ = true; }

  // Returns whether any request is unfinished.
  bool is_fetching();

  // Makes current and later reads of remote files fail with kAborted.
  void cancel_reads();

 private:
  class Source;
  using Key = std::pair<uint64_t, uint64_t>;  // The file's hash and the block's end offset.

  struct BlockList {
    std::list<Key> keys;  // Oldest first.
    uint64_t byte_count = 0;
  };

  // The range of one request. Blocks are disjoint.
  struct Block {
    ByteRange range;
    const Source* source;                   // Valid unless the block is in read_blocks_.
    std::shared_ptr<RangeRequest> request;  // Null in queued_blocks_.
    BlockList* list;
    std::list<Key>::iterator list_position;
    bool is_urgent = false;
  };

  void queue_ranges(const Source& source, const std::vector<ByteRange>& ranges);
  Result<std::vector<std::shared_ptr<RangeRequest>>> acquire_requests(const Source& source,
                                                                      ByteRange range);
  void close_source(const Source& source);

  // The functions below require mutex_.
  std::vector<Block*> cover_range(const Source& source, ByteRange range);
  void start_request(Block& block, const Source& source);
  void start_queued_requests();
  void mark_blocks_read(const Source& source);
  static void move_block(Block& block, BlockList& list);
  void remove_block(Block& block);

  const uint64_t capacity_;
  const std::optional<std::chrono::milliseconds> retry_timeout_;
  const uint64_t rank_;

  std::mutex mutex_;
  std::map<Key, Block> blocks_;
  BlockList queued_blocks_;
  BlockList unread_blocks_;
  BlockList read_blocks_;  // Only these are evicted.
  bool is_cancelled_ = false;
  bool is_awaited_ = false;
};

}  // namespace spotps::object_store
