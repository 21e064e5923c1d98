#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace spotps::models {

// Gives small IDs to frequent keys, so that their occurrences need no sorting. It is direct-mapped:
// a key that loses its slot to a more frequent one has no ID.
class FrequentKeys {
 public:
  using Id = uint16_t;

  static constexpr size_t kMaxKeyCount = 1 << 14;
  // An ID in [kMaxKeyCount, kIdLimit) means that a key is absent. There are several, so that
  // counting IDs does not form one dependency chain.
  static constexpr size_t kIdLimit = kMaxKeyCount + 8;

  // The occurrences of an ID.
  struct Usage {
    uint32_t get_count() const { return static_cast<uint32_t>(bits); }
    // A single occurrence is at this offset, or soon after it.
    uint32_t get_min_offset() const { return bits >> 32; }

    uint64_t bits = 0;
  };

  FrequentKeys() { replace_keys({}, {}); }

  // Selects the most frequent of these distinct keys.
  void replace_keys(std::span<const uint64_t> keys, std::span<const uint32_t> occurrence_counts);

  // Returns the key of each ID.
  std::span<const uint64_t> get_keys() const { return keys_; }

  // Stores the ID of keys[i] in ids[i].
  void find_ids(std::span<const uint64_t> keys, Id* ids) const;

  // Sets an element of usages for each ID below kIdLimit.
  static void count_ids(std::span<const Id> ids, std::vector<Usage>& usages);

 private:
  // A slot has a key's upper half, the bits of its hash that the position does not imply, and its
  // ID.
  std::vector<uint64_t> slots_;
  std::vector<uint64_t> keys_;
};

}  // namespace spotps::models
