#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "client/key_slices.h"
#include "table/table_schema.h"

namespace spotps {

// Serves the slices of all shards of table 0 from one hash map, with the servers' checks and
// arithmetic. For tests and benchmarks without a cluster.
class MapTable {
 public:
  // Keeps the rows.
  void configure(const pb::JobSpec& spec) { schema_ = std::make_unique<table::TableSchema>(spec); }

  const protocol::RowLayout& get_layout() const { return schema_->get_kernel(0).get_layout(); }

  // Returns nullptr if key has no row.
  const float* find_row(uint64_t key) const {
    const auto entry = rows_.find(protocol::hash_key(key));
    return entry == rows_.end() ? nullptr : reinterpret_cast<const float*>(entry->second);
  }

  float* find_or_create_row(uint64_t key) {
    return reinterpret_cast<float*>(find_rows({protocol::hash_key(key)}, /*creates_rows=*/true)[0]);
  }

  std::vector<base::Buffer> answer_pull(const client::KeySlices& keys) {
    std::vector<base::Buffer> replies;
    for (const client::ShardRead& read : keys.get_reads()) {
      const protocol::Slice slice = protocol::decode_slices(read.slice)->front();
      SPOTPS_CHECK(*schema_->validate_read(slice) == read.value_bytes);
      std::byte* output = replies.emplace_back(read.value_bytes).data();
      for (const protocol::Block& block : slice.blocks) {
        const std::vector<uint64_t> hashes = decode_hashes(block);
        schema_->read_rows(block, 0, hashes, find_rows(hashes, /*creates_rows=*/false), output);
        output += block.key_count * schema_->get_reply_bytes(block);
      }
    }
    return replies;
  }

  void apply_push(const std::vector<base::Buffer>& slices, float staleness_fraction) {
    for (const base::Buffer& bytes : slices) {
      const protocol::Slice slice = protocol::decode_slices(bytes)->front();
      SPOTPS_CHECK(schema_->validate_update(slice).ok());
      for (const protocol::Block& block : slice.blocks) {
        schema_->apply_updates(block, 0, find_rows(decode_hashes(block), /*creates_rows=*/true),
                               staleness_fraction);
      }
    }
  }

 private:
  static std::vector<uint64_t> decode_hashes(const protocol::Block& block) {
    std::vector<uint64_t> hashes(block.key_count);
    block.make_decoder().decode_hashes(hashes);
    return hashes;
  }

  std::vector<std::byte*> find_rows(const std::vector<uint64_t>& hashes, bool creates_rows) {
    std::vector<std::byte*> rows(hashes.size());
    for (size_t index = 0; index < hashes.size(); ++index) {
      rows_.prefetch(hashes[std::min(index + 16, hashes.size() - 1)]);
      if (const auto entry = rows_.find(hashes[index]); entry != rows_.end()) {
        rows[index] = entry->second;
      } else if (creates_rows) {
        rows[index] = create_row(hashes[index]);
      }
    }
    return rows;
  }

  std::byte* create_row(uint64_t hash) {
    constexpr size_t kRowsPerBlock = 4096;
    const size_t block_row = rows_.size() % kRowsPerBlock;
    if (block_row == 0) blocks_.emplace_back(kRowsPerBlock * get_layout().row_bytes);
    std::byte* const row = blocks_.back().data() + block_row * get_layout().row_bytes;
    schema_->get_kernel(0).initialize_row(protocol::restore_key(hash), row);
    return rows_[hash] = row;
  }

  std::unique_ptr<table::TableSchema> schema_;
  absl::flat_hash_map<uint64_t, std::byte*> rows_;  // By hash.
  std::vector<std::vector<std::byte>> blocks_;
};

}  // namespace spotps
