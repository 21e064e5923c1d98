#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "client/key_slices.h"

namespace spotps::client {

// A caller's keys of one table as one list of KeySlices, and their original order. Immutable.
class KeyPartition {
 public:
  // Which of equal keys the list has.
  enum class Duplicates { kKeepAll, kKeepFirst, kKeepLast };

  // Requires fewer than 2^32 keys.
  KeyPartition(uint32_t table, std::span<const uint64_t> keys, uint32_t shard_count,
               const BlockFormat& read_format, Duplicates duplicates = Duplicates::kKeepAll);
  // pull_bytes is that of the table's layout.
  KeyPartition(uint32_t table, std::span<const uint64_t> keys, uint32_t shard_count,
               size_t pull_bytes, Duplicates duplicates = Duplicates::kKeepAll)
      : KeyPartition(table, keys, shard_count, BlockFormat{.row_bytes = pull_bytes}, duplicates) {}

  const KeySlices& get_slices() const { return slices_; }
  uint32_t get_table() const { return slices_.get_table(); }
  size_t get_key_count() const { return slices_.get_key_count(); }
  // Of the original keys.
  bool has_duplicates() const { return has_duplicates_; }

  // Both refer to the original keys in their order, and require Duplicates::kKeepAll.
  std::vector<uint64_t> decode_keys() const;
  bool matches_keys(std::span<const uint64_t> keys) const;

  // Returns the original index of each key of range.
  template <typename Byte>
  std::span<const uint32_t> get_indexes(const RowRange<Byte>& range) const {
    return {indexes_.get() + range.first_key_index, range.key_count};
  }

 private:
  KeySlices slices_;
  std::shared_ptr<uint32_t[]> indexes_;
  bool has_duplicates_ = false;
};

}  // namespace spotps::client
