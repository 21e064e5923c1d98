#pragma once

#include <span>
#include <vector>

#include "base/aligned_buffer.h"
#include "models/store/stored_model.h"
#include "protocol/identifiers.h"
#include "protocol/row_layout.h"

namespace spotps::models {

// Finds the rows of one table of a StoredModel by key. It takes 6 bytes per row, because the rows
// stay in the model. Its const methods are thread-safe.
class TableIndex {
 public:
  // Makes an index without rows.
  TableIndex(const pb::TableSpec& spec, uint32_t shard_count);

  // Indexes a whole table, in parallel.
  TableIndex(const StoredModel& model, size_t table_index);

  // Indexes the only part of shard. Calls for different shards may run concurrently.
  void add_part(protocol::ShardId shard, MappedPart part);

  // Stores the address of the record of keys[i] in records[i], or nullptr if the key has no row.
  void find_records(std::span<const uint64_t> keys, std::span<const std::byte*> records) const;

  // Stores the values of keys[i] at values[i * dimension], or zeros if the key has no row.
  // Requires a FLOAT32 table.
  void read_values(std::span<const uint64_t> keys, std::span<float> values) const {
    SPOTPS_CHECK(layout_.value_bytes <= sizeof(float));
    read_value_bytes(keys, std::as_writable_bytes(values));
  }

  // As read_values, with the float32 or int64 values of any table.
  void read_value_bytes(std::span<const uint64_t> keys, std::span<std::byte> values) const;

  bool has_key(uint64_t key) const;

 private:
  static constexpr uint32_t kEmptySlots[1] = {};

  // An open-addressing table. A slot is 0, or has its row's index plus 1 in the bits of row_mask
  // and those of the key's hash in the others.
  struct ShardIndex {
    const std::byte* records = nullptr;
    std::span<const uint32_t> slots = kEmptySlots;
    uint32_t row_mask = 0;
  };

  struct ShardMemory {
    MappedPart part;
    base::AlignedBuffer slots;
  };

  // The position of a search in a ShardIndex.
  struct Probe {
    const ShardIndex* shard;
    size_t slot_index;
    uint32_t tag;
  };

  Probe start_probe(const ShardIndex& shard, uint64_t key) const;
  const std::byte* find_next_candidate(Probe& probe) const;
  void insert_rows(const ShardIndex& shard, size_t row_count, uint32_t* slots) const;
  void find_block(std::span<const uint64_t> keys, const std::byte** records) const;
  void read_block(std::span<const uint64_t> keys, std::byte* values) const;

  protocol::RowLayout layout_;  // In a part.
  size_t record_bytes_;
  size_t read_row_bytes_;  // Of a row's values in read_value_bytes.
  std::vector<ShardIndex> shards_;
  std::vector<ShardMemory> shard_memory_;
};

}  // namespace spotps::models
