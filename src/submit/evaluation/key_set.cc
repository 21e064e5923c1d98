#include "submit/evaluation/key_set.h"

#include <bit>

#include "base/background_threads.h"
#include "base/prefetch.h"
#include "models/workload.h"
#include "protocol/key_hash.h"

namespace spotps::submit {
namespace {

constexpr int kFrequentKeyBitCount = 17;
// One in this many cache misses replaces an entry. Rare keys then seldom evict frequent ones, and
// threads seldom write to shared cache lines.
constexpr size_t kCacheUpdateInterval = 32;
constexpr size_t kPrefetchDistance = 8;
// Keys whose cache misses overlap.
constexpr size_t kLookupBatchSize = 64;

void visit_shards(size_t shard_count, absl::FunctionRef<void(size_t)> visit) {
  base::BackgroundThreads().run_in_parallel(shard_count, base::get_cpu_count(), visit);
}

}  // namespace

KeySet::KeySet(std::vector<std::vector<uint64_t>> hashes) : hashes_(std::move(hashes)) {
  std::vector<uint64_t> first_indexes;
  for (const std::vector<uint64_t>& shard_hashes : hashes_) {
    first_indexes.push_back(key_count_);
    key_count_ += shard_hashes.size();
    // With half-full buckets, 1% of the keys are outside their home bucket.
    shard_bucket_count_ = std::max<uint64_t>(shard_bucket_count_, shard_hashes.size() * 2 / 7 + 1);
  }
  memory_ = base::allocate_for_random_access(hashes_.size() * shard_bucket_count_ * sizeof(Bucket));
  buckets_ = reinterpret_cast<Bucket*>(memory_.data());
  visit_shards(hashes_.size(), [&](size_t shard) { index_shard(shard, first_indexes[shard]); });
}

inline KeySet::Bucket* KeySet::get_home_bucket(uint64_t key) const {
  return buckets_ + protocol::get_shard(key, hashes_.size()) * shard_bucket_count_ +
         ((base::mix64(key) & UINT32_MAX) * shard_bucket_count_ >> 32);
}

KeySet::Bucket* KeySet::get_next_bucket(Bucket* bucket) const {
  ++bucket;
  return (bucket - buckets_) % shard_bucket_count_ == 0 ? bucket - shard_bucket_count_ : bucket;
}

void KeySet::index_shard(protocol::ShardId shard, uint64_t first_index) {
  const std::span buckets(buckets_ + shard * shard_bucket_count_, shard_bucket_count_);
  std::ranges::fill(buckets, Bucket());
  for (const uint64_t hash : hashes_[shard]) {
    const uint64_t key = protocol::restore_key(hash);
    Bucket* bucket = get_home_bucket(key);
    while (bucket->key_count == bucket->keys.size()) bucket = get_next_bucket(bucket);
    bucket->keys[bucket->key_count++] = key;
  }
  for (Bucket& bucket : buckets) {
    bucket.first_index = first_index;
    first_index += bucket.key_count;
  }
}

std::vector<uint64_t> KeySet::find_indexes(std::span<const uint64_t> keys) const {
  const auto find_index = [this](Bucket* bucket, uint64_t key) -> uint64_t {
    for (;; bucket = get_next_bucket(bucket)) {
      uint32_t matches = 0;
#pragma GCC unroll 7
      for (size_t slot = 0; slot < bucket->keys.size(); ++slot) {
        matches |= uint32_t{bucket->keys[slot] == key} << slot;
      }
      const uint64_t slot = std::countr_zero(matches);
      if (slot < bucket->key_count) return bucket->first_index + slot;
      if (bucket->key_count < bucket->keys.size()) return key_count_;
    }
  };
  std::vector<uint64_t> indexes(keys.size());
  std::array<Bucket*, kLookupBatchSize> buckets{};
  for (size_t index = 0; index < keys.size() + buckets.size(); ++index) {
    Bucket*& bucket = buckets[index % buckets.size()];
    if (index >= buckets.size()) {
      indexes[index - buckets.size()] = find_index(bucket, keys[index - buckets.size()]);
    }
    if (index < keys.size()) {
      bucket = get_home_bucket(keys[index]);
      base::prefetch_line(bucket);
    }
  }
  return indexes;
}

std::vector<uint64_t> KeySet::list_keys() const {
  std::vector<uint64_t> keys;
  keys.reserve(key_count_);
  for (const Bucket& bucket : std::span(buckets_, hashes_.size() * shard_bucket_count_)) {
    keys.insert(keys.end(), bucket.keys.begin(), bucket.keys.begin() + bucket.key_count);
  }
  return keys;
}

KeyCollector::KeyCollector(uint32_t shard_count)
    : frequent_keys_(size_t{1} << kFrequentKeyBitCount), shards_(shard_count) {
  shards_[protocol::get_shard(models::kInterceptKey, shard_count)].keys.insert(
      models::kInterceptKey);
  for (std::atomic<uint64_t>& entry : frequent_keys_) {
    entry.store(models::kInterceptKey, std::memory_order_relaxed);
  }
}

void KeyCollector::add_keys(std::span<const uint64_t> keys) {
  const auto get_entry = [entries = frequent_keys_.data()](uint64_t key) -> std::atomic<uint64_t>& {
    return entries[key * 0x9e3779b97f4a7c15 >> (64 - kFrequentKeyBitCount)];
  };
  const auto missed_keys = std::make_unique_for_overwrite<uint64_t[]>(keys.size());
  size_t miss_count = 0;
  for (const uint64_t key : keys) {
    missed_keys[miss_count] = key;
    miss_count += size_t{get_entry(key).load(std::memory_order_relaxed) != key};
  }
  thread_local std::vector<std::vector<uint64_t>> keys_by_shard;
  keys_by_shard.resize(shards_.size());
  for (size_t index = 0; index < miss_count; ++index) {
    const uint64_t key = missed_keys[index];
    if (index % kCacheUpdateInterval == 0) get_entry(key).store(key, std::memory_order_relaxed);
    keys_by_shard[protocol::get_shard(key, shards_.size())].push_back(key);
  }
  // Threads start at different shards, so that they do not queue for the same locks.
  const size_t first_shard = base::mix64(miss_count) % shards_.size();
  for (size_t offset = 0; offset < shards_.size(); ++offset) {
    const size_t shard = (first_shard + offset) % shards_.size();
    std::vector<uint64_t>& shard_keys = keys_by_shard[shard];
    if (shard_keys.empty()) continue;
    const std::lock_guard lock(shards_[shard].mutex);
    for (size_t index = 0; index < shard_keys.size() + kPrefetchDistance; ++index) {
      if (index < shard_keys.size()) shards_[shard].keys.prefetch(shard_keys[index]);
      if (index >= kPrefetchDistance)
        shards_[shard].keys.insert(shard_keys[index - kPrefetchDistance]);
    }
    shard_keys.clear();
  }
}

KeySet KeyCollector::build_set() && {
  std::vector<std::vector<uint64_t>> hashes(shards_.size());
  visit_shards(shards_.size(), [&](size_t shard) {
    const absl::flat_hash_set<uint64_t> keys = std::move(shards_[shard].keys);
    hashes[shard].resize(keys.size());
    std::ranges::transform(keys, hashes[shard].begin(), protocol::hash_key);
    std::ranges::sort(hashes[shard]);
  });
  return KeySet(std::move(hashes));
}

}  // namespace spotps::submit
