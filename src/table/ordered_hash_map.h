#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "table/memory_pool.h"

namespace spotps::table {

// A map from 64-bit hashes to small payloads. A record is a hash followed by its payload. Not
// thread-safe. See journal/ordered-table.md.
//
// A page holds one range of hashes in ascending order, with empty slots in between. A record is at
// or after its home slot, which is interpolated from its hash, with no empty slot before it. Sorted
// lookups therefore pass over memory once, and so do scans and growth.
//
// A few adjacent pages form a group. When a page is full, its group is rebuilt with equally many
// records in each page, so neither memory use nor pauses depend on the distribution of the hashes.
class OrderedHashMap {
 public:
  static constexpr size_t kHashBytes = sizeof(uint64_t);
  static constexpr size_t kMaxPayloadBytes = 16;
  static constexpr size_t kMaxBatchSize = 512;

  // payload_bytes is a positive multiple of 4. salt staggers growth; results do not depend on it.
  OrderedHashMap(MemoryPool& pool, size_t payload_bytes, uint64_t salt);
  OrderedHashMap(const OrderedHashMap&) = delete;
  OrderedHashMap& operator=(const OrderedHashMap&) = delete;

  size_t get_record_bytes() const { return record_bytes_; }
  uint64_t get_record_count() const { return record_count_; }
  uint64_t get_memory_bytes() const { return pages_.size() * page_bytes_; }

  // Stores the payload of hashes[i], or nullptr, in payloads[i]. Pointers last until an insertion.
  // Requires at most kMaxBatchSize hashes.
  void find_payloads(std::span<const uint64_t> hashes, std::byte** payloads) const;

  // Prefetches what the insertion of hash needs beyond its lookup.
  void prefetch_insertion(uint64_t hash) const;

  // Requires records whose hashes are absent and strictly ascending.
  void insert_records(std::span<const std::byte> records);

  // Copies the lowest records in [min_hash, max_hash] that fit output, and returns their number.
  size_t copy_records(uint64_t min_hash, uint64_t max_hash, std::span<std::byte> output) const;

 private:
  struct Page;

  // What a lookup needs of a page.
  struct PageView {
    bool contains_hash(uint64_t hash) const { return hash - min_hash <= max_hash - min_hash; }
    size_t get_home_slot(uint64_t hash) const;

    uint64_t min_hash = 0;
    uint64_t max_hash = 0;
    uint64_t scale = 0;  // Home buckets for every 2^64 hashes.
    std::byte* slots = nullptr;
    Page* page = nullptr;
  };

  struct Page {
    uint32_t record_count = 0;
    bool starts_group = false;
    PageView view;
    MemoryPool::Allocation memory;
  };

  const PageView& find_page(uint64_t hash) const;
  void update_directory(uint64_t min_hash, uint64_t max_hash);

  // Stores the home bucket of hashes[i] in buckets[i]. Returns whether one is in the last page.
  template <typename Record>
  bool prefetch_home_buckets(std::span<const uint64_t> hashes, Record** buckets) const;
  template <typename Record>
  void find_typed_payloads(std::span<const uint64_t> hashes, std::byte** payloads) const;
  template <typename Record>
  void insert_typed_records(std::span<const Record> records);
  template <typename Record>
  size_t rebuild_group(std::span<const Record> added_records);
  template <typename Record>
  void build_groups(std::span<const Record> records, uint64_t min_hash, uint64_t max_hash);
  template <typename Record>
  Page& build_page(std::span<const Record> records, uint64_t min_hash, uint64_t max_hash);

  MemoryPool& pool_;
  const size_t record_bytes_;
  const uint64_t salt_;
  uint64_t record_count_ = 0;
  // A single page doubles up to the size of an extent.
  size_t page_bytes_ = 0;
  size_t page_slot_count_ = 0;
  std::map<uint64_t, Page> pages_;  // By max_hash. Empty, or covers every hash.
  // Entry i is the page of the lowest hash in the i-th of range_count_ equal ranges. One more
  // entry is the last page.
  std::vector<PageView> directory_;
  size_t range_count_ = 0;

  // The hash 2^64 - 1 marks empty slots, so its record is here.
  bool has_last_hash_ = false;
  alignas(
      uint64_t) mutable std::array<std::byte, kHashBytes + kMaxPayloadBytes> last_hash_record_ = {};
};

}  // namespace spotps::table
