#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <atomic>
#include <mutex>
#include <span>
#include <vector>

#include "base/aligned_buffer.h"
#include "protocol/identifiers.h"

namespace spotps::submit {

// Distinct keys, numbered from 0. Immutable.
class KeySet {
 public:
  KeySet() = default;
  // hashes has the distinct results of hash_key for each shard, in ascending order.
  explicit KeySet(std::vector<std::vector<uint64_t>> hashes);

  uint64_t get_key_count() const { return key_count_; }
  std::span<const uint64_t> get_hashes(protocol::ShardId shard) const { return hashes_[shard]; }

  // Returns the number of each key, or get_key_count() for one that is absent.
  std::vector<uint64_t> find_indexes(std::span<const uint64_t> keys) const;

  // Returns the keys in the order of their numbers.
  std::vector<uint64_t> list_keys() const;

 private:
  // One cache line. A key that finds it full goes to the next.
  struct Bucket {
    std::array<uint64_t, 7> keys;
    uint64_t key_count : 8;
    uint64_t first_index : 56;
  };

  Bucket* get_home_bucket(uint64_t key) const;
  Bucket* get_next_bucket(Bucket* bucket) const;  // Of the same shard.
  void index_shard(protocol::ShardId shard, uint64_t first_index);

  std::vector<std::vector<uint64_t>> hashes_;
  uint64_t key_count_ = 0;
  uint64_t shard_bucket_count_ = 0;
  base::AlignedBuffer memory_;
  Bucket* buckets_ = nullptr;  // In memory_.
};

// Collects distinct keys, the intercept's included.
class KeyCollector {
 public:
  explicit KeyCollector(uint32_t shard_count);

  // Thread-safe.
  void add_keys(std::span<const uint64_t> keys);

  KeySet build_set() &&;

 private:
  struct alignas(64) Shard {
    std::mutex mutex;
    absl::flat_hash_set<uint64_t> keys;
  };

  // A direct-mapped cache of added keys, which spares the frequent ones the lock.
  std::vector<std::atomic<uint64_t>> frequent_keys_;
  std::vector<Shard> shards_;
};

}  // namespace spotps::submit
