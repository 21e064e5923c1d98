#include "models/training/frequent_keys.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "base/vectorize.h"

namespace spotps::models {
namespace {

constexpr size_t kSlotCount = 2 * FrequentKeys::kMaxKeyCount;
constexpr int kSlotBitCount = std::countr_zero(kSlotCount);
constexpr uint64_t kEmptySlot = kSlotCount - 1;

// A bijection, so equal hashes mean equal keys.
constexpr uint64_t hash_key(uint64_t key) { return key * 0x9e3779b97f4a7c15; }

// Returns a class below 256 that descends as count ascends, with eight for each power of two.
size_t classify_count(uint32_t count) {
  return 255 - ((std::bit_cast<uint32_t>(static_cast<float>(count | 1)) >> 20) - (127 << 3));
}

SPOTPS_VECTORIZED void look_up_keys(const uint64_t* slots, std::span<const uint64_t> keys,
                                    size_t first_offset, FrequentKeys::Id* __restrict ids,
                                    FrequentKeys::Usage* __restrict usages) {
  constexpr size_t kBlockSize = 256;
  uint64_t occurrence = first_offset << 32 | 1;
  while (!keys.empty()) {
    const size_t count = std::min(kBlockSize, keys.size());
    std::array<uint64_t, kBlockSize> tags;
    std::array<uint64_t, kBlockSize> entries;
    for (size_t index = 0; index < count; ++index) {
      entries[index] = hash_key(keys[index]) >> (64 - kSlotBitCount);
      tags[index] = hash_key(keys[index]) << kSlotBitCount;
    }
#pragma GCC unroll 8
    for (size_t index = 0; index < count; ++index) entries[index] = slots[entries[index]];
    for (size_t index = 0; index < count; ++index) {
      ids[index] = std::min(entries[index] ^ tags[index], FrequentKeys::kMaxKeyCount + index % 16);
    }
#pragma GCC unroll 8
    for (size_t index = 0; index < count; ++index) usages[ids[index]].bits += occurrence;
    occurrence += kBlockSize << 32;
    keys = keys.subspan(count);
    ids += count;
  }
}

}  // namespace

void FrequentKeys::replace_keys(std::span<const uint64_t> keys,
                                std::span<const uint32_t> occurrence_counts) {
  // A counting sort that keeps only the first kSlotCount keys.
  std::array<size_t, 256> offsets = {};
  for (const uint32_t count : occurrence_counts) ++offsets[classify_count(count)];
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), size_t{0});
  std::vector<uint64_t> candidates(std::min(keys.size(), kSlotCount) + 1);
  for (size_t index = 0; index < keys.size(); ++index) {
    const size_t position = offsets[classify_count(occurrence_counts[index])]++;
    candidates[std::min(position, candidates.size() - 1)] = keys[index];
  }
  candidates.pop_back();

  slots_.assign(kSlotCount, kEmptySlot);
  keys_.clear();
  for (const uint64_t key : candidates) {
    uint64_t& slot = slots_[hash_key(key) >> (64 - kSlotBitCount)];
    if (slot != kEmptySlot) continue;
    slot = hash_key(key) << kSlotBitCount | keys_.size();
    keys_.push_back(key);
    if (keys_.size() == kMaxKeyCount) break;
  }
}

void FrequentKeys::find_ids(std::span<const uint64_t> keys, size_t first_offset, Id* ids,
                            Usage* usages) const {
  look_up_keys(slots_.data(), keys, first_offset, ids, usages);
}

}  // namespace spotps::models
