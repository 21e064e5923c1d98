#include "models/training/frequent_keys.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>

#include "base/prefetch.h"
#include "base/vectorize.h"

namespace spotps::models {
namespace {

constexpr size_t kSlotCount = 2 * FrequentKeys::kMaxKeyCount;
constexpr int kSlotBitCount = std::countr_zero(kSlotCount);
constexpr uint64_t kEmptySlot = kSlotCount - 1;

// For a given upper half of the key, the hash is a bijection of the lower half.
constexpr uint32_t kLowerMultiplier = 0x9e3779b1;
constexpr uint32_t kUpperMultiplier = 0x85ebca6b;
constexpr size_t kGroupSize = 8;
constexpr size_t kBlockSize = 256;

using Words [[gnu::vector_size(32)]] = uint64_t;
using Halves [[gnu::vector_size(32)]] = uint32_t;
using Ids [[gnu::vector_size(16)]] = FrequentKeys::Id;

// Returns a class below 256 that descends as count ascends, with eight for each power of two.
size_t classify_count(uint32_t count) {
  return 255 - ((std::bit_cast<uint32_t>(static_cast<float>(count | 1)) >> 20) - (127 << 3));
}

// The lanes are those of words 0, 1, 4, 5, 2, 3, 6 and 7, which takes one instruction for each
// half.
void split_words(const Words& first, const Words& second, Halves& lower, Halves& upper) {
  const auto left = reinterpret_cast<Halves>(first);
  const auto right = reinterpret_cast<Halves>(second);
  lower = __builtin_shufflevector(left, right, 0, 2, 8, 10, 4, 6, 12, 14);
  upper = __builtin_shufflevector(left, right, 1, 3, 9, 11, 5, 7, 13, 15);
}

// Requires a count that is a multiple of kGroupSize, and at most kBlockSize.
SPOTPS_VECTORIZED [[gnu::flatten]] void look_up_keys(const uint64_t* slots, const uint64_t* keys,
                                                     size_t count, FrequentKeys::Id* ids) {
  std::array<uint32_t, kBlockSize> indexes;
  Halves tags[kBlockSize / kGroupSize];
  Halves uppers[kBlockSize / kGroupSize];
  for (size_t group = 0; group < count / kGroupSize; ++group) {
    Words first;
    Words second;
    std::memcpy(&first, keys + group * kGroupSize, sizeof(first));
    std::memcpy(&second, keys + group * kGroupSize + 4, sizeof(second));
    Halves hashes;
    split_words(first, second, hashes, uppers[group]);
    hashes = hashes * kLowerMultiplier + uppers[group] * kUpperMultiplier;
    tags[group] = hashes << kSlotBitCount;
    hashes >>= 32 - kSlotBitCount;
    std::memcpy(&indexes[group * kGroupSize], &hashes, sizeof(hashes));
  }
  const Halves absent_ids = Halves{0, 1, 2, 3, 4, 5, 6, 7} + uint32_t{FrequentKeys::kMaxKeyCount};
  for (size_t group = 0; group < count / kGroupSize; ++group) {
    const auto load_slot = [&](size_t lane) { return slots[indexes[group * kGroupSize + lane]]; };
    Halves lower;
    Halves upper;
    split_words(Words{load_slot(0), load_slot(1), load_slot(4), load_slot(5)},
                Words{load_slot(2), load_slot(3), load_slot(6), load_slot(7)}, lower, upper);
    lower = (lower ^ tags[group]) | reinterpret_cast<Halves>(upper != uppers[group]);
    const auto pairs = reinterpret_cast<Words>(lower < absent_ids ? lower : absent_ids);
    const auto ordered =
        reinterpret_cast<Halves>(__builtin_shufflevector(pairs, pairs, 0, 2, 1, 3));
    const Ids group_ids = __builtin_convertvector(ordered, Ids);
    std::memcpy(ids + group * kGroupSize, &group_ids, sizeof(group_ids));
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
    const uint32_t hash = key * kLowerMultiplier + (key >> 32) * kUpperMultiplier;
    uint64_t& slot = slots_[hash >> (32 - kSlotBitCount)];
    if (slot != kEmptySlot) continue;
    slot = key >> 32 << 32 | hash << kSlotBitCount | keys_.size();
    keys_.push_back(key);
    if (keys_.size() == kMaxKeyCount) break;
  }
}

void FrequentKeys::find_ids(std::span<const uint64_t> keys, Id* ids) const {
  for (size_t begin = 0; begin < keys.size(); begin += kBlockSize) {
    const size_t end = std::min(begin + kBlockSize, keys.size());
    const size_t groups_end = end / kGroupSize * kGroupSize;
    look_up_keys(slots_.data(), &keys[begin], groups_end - begin, ids + begin);
    if (groups_end < end) {
      std::array<uint64_t, kGroupSize> last_keys = {};
      std::array<Id, kGroupSize> last_ids;
      std::ranges::copy(keys.subspan(groups_end), last_keys.begin());
      look_up_keys(slots_.data(), last_keys.data(), kGroupSize, last_ids.data());
      std::copy_n(last_ids.begin(), keys.size() % kGroupSize, ids + groups_end);
    }
  }
}

void FrequentKeys::count_ids(std::span<const Id> ids, std::vector<Usage>& usages) {
  constexpr size_t kPrefetchDistance = 1024;
  usages.assign(kIdLimit, {});
  Usage* const first_usage = usages.data();
  const auto count_group = [&](size_t begin, size_t count) {
    for (const Id id : ids.subspan(begin, count)) first_usage[id].bits += begin << 32 | 1;
  };
  size_t begin = 0;
  for (; begin + kGroupSize <= ids.size(); begin += kGroupSize) {
    base::prefetch_line(ids.data() + begin + kPrefetchDistance);
    count_group(begin, kGroupSize);
  }
  count_group(begin, ids.size() - begin);
}

}  // namespace spotps::models
