#include "client/key_sorter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <tuple>

#include "base/prefetch.h"
#include "base/vectorize.h"
#include "protocol/key_hash.h"

namespace spotps::client {
namespace {

// More keys are first divided into partitions, each of which about fits the L1 cache with its copy.
constexpr size_t kMaxUnpartitionedKeyCount = 4096;
constexpr size_t kPartitionKeyCount = 2048;
constexpr int kMaxPartitionBitCount = 10;
constexpr int kMinDigitBitCount = 6;  // Two digits cover the shard.
constexpr int kMaxDigitBitCount = 11;
// Two digits have about 2^this times as many values as a partition has keys.
constexpr int kSpareBitCount = 5;

static_assert(1U << 2 * kMinDigitBitCount >= protocol::kMaxShardCount);

// Returns the first key whose successor has a lower hash, or end. Requires key <= end.
SortedKey* find_inversion(SortedKey* key, SortedKey* end) {
  constexpr ptrdiff_t kUnrollCount = 8;
  for (; end - key > kUnrollCount; key += kUnrollCount) {
#pragma GCC unroll kUnrollCount
    for (ptrdiff_t index = 0; index < kUnrollCount; ++index) {
      if (key[index + 1].hash < key[index].hash) [[unlikely]]
        return key + index;
    }
  }
  return std::adjacent_find(
      key, end, [](const auto& left, const auto& right) { return right.hash < left.hash; });
}

// Requires keys in the order of rank >> shift, which includes the shard. Sorts the few groups that
// this leaves out of order.
void sort_equal_digits(std::span<SortedKey> keys, int shift) {
  SortedKey* const keys_end = keys.data() + keys.size();
  for (SortedKey* end = keys.data(); (end = find_inversion(end, keys_end)) != keys_end;) {
    const uint32_t digits = end->rank >> shift;
    SortedKey* begin = end;
    while (begin != keys.data() && begin[-1].rank >> shift == digits) --begin;
    while (end != keys_end && end->rank >> shift == digits) ++end;
    std::sort(begin, end, [](const auto& left, const auto& right) {
      return std::tie(left.hash, left.index) < std::tie(right.hash, right.index);
    });
  }
}

SPOTPS_VECTORIZED void sort_digits(std::span<SortedKey> keys, int partition_bit_count,
                                   SortedKey* copy) {
  const int digit_bit_count =
      std::clamp<int>((std::bit_width(keys.size()) + kSpareBitCount) / 2, kMinDigitBitCount,
                      std::min(kMaxDigitBitCount, (32 - partition_bit_count) / 2));
  const uint32_t mask = (1U << digit_bit_count) - 1;
  const int high_shift = 32 - partition_bit_count - digit_bit_count;
  const int low_shift = high_shift - digit_bit_count;
  std::array<uint32_t, size_t{1} << kMaxDigitBitCount> low_offsets;
  std::array<uint32_t, size_t{1} << kMaxDigitBitCount> high_offsets;
  std::fill_n(low_offsets.begin(), mask + 1, 0);
  std::fill_n(high_offsets.begin(), mask + 1, 0);
#pragma GCC unroll 4
  for (const SortedKey& key : keys) {
    ++low_offsets[key.rank >> low_shift & mask];
    ++high_offsets[key.rank >> high_shift & mask];
  }
  uint32_t low_sum = 0;
  uint32_t high_sum = 0;
  for (uint32_t digit = 0; digit <= mask; ++digit) {
    low_sum += std::exchange(low_offsets[digit], low_sum);
    high_sum += std::exchange(high_offsets[digit], high_sum);
  }
#pragma GCC unroll 4
  for (const SortedKey& key : keys) copy[low_offsets[key.rank >> low_shift & mask]++] = key;
#pragma GCC unroll 4
  for (const SortedKey& key : std::span(copy, keys.size())) {
    keys[high_offsets[key.rank >> high_shift & mask]++] = key;
  }
  sort_equal_digits(keys, low_shift);
}

}  // namespace

// AVX-512 has the 64-bit multiplication that vectorizes get_shard.
SPOTPS_VECTORIZED void hash_keys(std::span<const uint64_t> keys, uint32_t shard_count,
                                 uint64_t* __restrict hashes, uint32_t* __restrict ranks) {
  const uint64_t shard_bit_count = std::bit_width(shard_count - 1);
  for (size_t index = 0; index < keys.size(); ++index) {
    hashes[index] = protocol::hash_key(keys[index]);
    const uint64_t shard = protocol::get_shard(keys[index], shard_count);
    ranks[index] = (shard << 32 | hashes[index] >> 32) >> shard_bit_count;
  }
}

void KeySorter::sort_keys(std::span<const uint64_t> keys, uint32_t shard_count,
                          Consumer consume_keys) {
  const int partition_bit_count =
      keys.size() <= kMaxUnpartitionedKeyCount
          ? 0
          : std::min<int>(std::bit_width(keys.size() / kPartitionKeyCount), kMaxPartitionBitCount);
  keys_.reset(keys.size());
  SortedKey* const output = keys_.data();
  partition_offsets_.assign(size_t{1} << partition_bit_count, 0);
  uint32_t* const offsets = partition_offsets_.data();
  if (partition_bit_count == 0) {
    visit_hashed_keys(keys, shard_count, [=](SortedKey key) { output[key.index] = key; });
    offsets[0] = keys.size();
  } else {
    const int shift = 32 - partition_bit_count;
    visit_hashed_keys(keys, shard_count, [=](SortedKey key) { ++offsets[key.rank >> shift]; });
    std::exclusive_scan(offsets, offsets + partition_offsets_.size(), offsets, 0U);
    visit_hashed_keys(keys, shard_count, [=](SortedKey key) {
      SortedKey* const target = output + offsets[key.rank >> shift]++;
      *target = key;
      // There are more streams than the hardware prefetcher follows.
      base::prefetch_line(target + 2 * base::kCacheLineBytes / sizeof(SortedKey));
    });
  }

  uint32_t begin = 0;
  for (const uint32_t end : partition_offsets_) {
    sort_partition({output + std::exchange(begin, end), output + end}, partition_bit_count,
                   shard_count, consume_keys);
  }
}

void KeySorter::sort_partition(std::span<SortedKey> keys, int partition_bit_count,
                               uint32_t shard_count, Consumer consume_keys) {
  if (keys.empty()) return;
  partition_copy_.reset(keys.size());
  sort_digits(keys, partition_bit_count, partition_copy_.data());
  const int shard_shift = 32 - std::bit_width(shard_count - 1);
  const auto get_shard = [=](const SortedKey& key) { return uint64_t{key.rank} >> shard_shift; };
  for (auto next_key = keys.begin(); next_key != keys.end();) {
    const uint64_t shard = get_shard(*next_key);
    const auto is_in_later_shard = [&](const SortedKey& key) { return get_shard(key) != shard; };
    const auto shard_end = is_in_later_shard(keys.back())
                               ? std::find_if(next_key, keys.end(), is_in_later_shard)
                               : keys.end();
    consume_keys(shard, {std::exchange(next_key, shard_end), shard_end});
  }
}

}  // namespace spotps::client
